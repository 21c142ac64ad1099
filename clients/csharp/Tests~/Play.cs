using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Security.Authentication;
using System.Security.Cryptography;
using System.Security.Cryptography.X509Certificates;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using ZoneDb.Bindings;

namespace ZoneDb.Tests
{
    /// <summary>Plays game.ts against a real cluster, with generated bindings and only the client's public interface.</summary>
    sealed class Play : IGuestStorage
    {
        readonly Cluster cluster;
        readonly List<Client> clients = new List<Client>();
        readonly List<Exception> errors = new List<Exception>();
        string storedGuests;

        Play(Cluster cluster) { this.cluster = cluster; }

        string IGuestStorage.Load() => storedGuests;
        void IGuestStorage.Save(string text) => storedGuests = text;

        public static void Run(string repository, string binary)
        {
            using (var cluster = new Cluster(binary))
            {
                cluster.Start(Path.Combine(repository, "clients/csharp/Tests~/game.ts"));
                var play = new Play(cluster);
                play.Test("generated bindings carry every type, under awkward names", play.EveryType);
                play.Test("generated bindings carry structs and enums", play.Compounds);
                play.Test("an owner has its table where there are several", play.SeveralOwners);
                play.Test("a place has its room", play.Rooms);
                play.Test("a field that was left out reads as its default", Defaults);
                play.Test("events are heard in order, and are not rows", play.Events);
                play.Test("a guest is the same player again, and another world's credential is kept", play.Guests);
                play.Test("a guest goes only to its homes, and to the addresses beside them", play.Homes);
                play.Test("a guest is kept by default, where only its user can read it, and two clients can play it", play.DefaultGuest);
                play.Test("clients and processes that start together for the first time are one guest", play.FirstStarts);
                play.Test("a token function is asked for each connection, and a bad token stops the client", play.Tokens);
                play.Test("callbacks run in Update, one that throws disturbs no other, and Dispose ends what waits", play.Callbacks);
                play.Test("a client plays over TLS, and does not trust a stranger's certificate", play.Encryption);
                play.Test("a client that no server answers stops, and says why", play.NoServer);
                play.Test("old bindings outlast the first field of an enum", () => play.FirstField(repository));
                play.Test("old bindings throw for a renamed table or optional column", () => play.Renames(repository));
                play.Test("every frame is right through the loss of a writer and of the player's edge", play.Faults);
            }
        }

        void Test(string name, Action body) => Program.Test(name, () =>
        {
            try { body(); }
            finally
            {
                foreach (var client in clients) client.Dispose();
                clients.Clear();
            }
        });

        void EveryType()
        {
            var client = Connect(new Options { GuestStorage = null });
            var game = new Game(client);
            Check.Equal("join first", Finish(game.Calls.Step(new Point(1, 1))).Reason);
            Commit(game.Calls.Join(new Point(1, 1)));
            var mine = game.Queries.Queries_();
            long bare = Commit(game.Calls.Calls_(true, 0.25, new byte[] { 1, 2 }, new long[0])).Value.AsInteger();
            // The note is long enough for its frame to come in pieces.
            string note = new string('é', 3000);
            long full = Commit(game.Calls.Calls_(false, 5, new byte[0], new[] { 1L << 52 }, note, 300, new Point(-0.5, 2), new[] { "a" }, Value.Null))
                .Value.AsInteger();
            Until("both rows have come", () => mine.Subscription_.Count == 2);

            SubscriptionRow row;
            mine.Subscription_.TryGet(bare, out row);
            Check.Equal(new object[] { bare, client.Me, null, true, 0.25, -7, new[] { 1, 2 }, null, new long[0], null, 3 }, Cells(row));
            mine.Subscription_.TryGet(full, out row);
            Check.Equal(new object[] { full, client.Me, note, false, 5, 300, new int[0], "(-0.5, 2)", new[] { 1L << 52 }, new[] { "a" }, null }, Cells(row));
            Check.Equal("mine", mine.Walker.Single().Secret);

            Check.That(Finish(game.Calls.Step(new Point(double.NaN, 0))).Error.Code == ErrorCode.BadArguments, "a bad point is refused");
            Check.That(Finish(client.Call("fly")).Error.Code == ErrorCode.UnknownName, "an unknown call is refused");
            int deleted = 0;
            mine.Subscription_.Deleted += _ => deleted++;
            mine.Subscription.Unsubscribe();
            Until("the rows have left", () => deleted == 2 && mine.Subscription_.Count == 0);
        }

        static object[] Cells(SubscriptionRow row) => new object[]
        {
            row.Id, row.At.Owner, row.Note, row.Class, row.ToString_, row.ToString__, row.Value, row.Point?.ToString(), row.Item, row.Client, row.Untyped_,
        };

        void Compounds()
        {
            var game = new Game(Connect(new Options { GuestStorage = null }));
            Commit(game.Calls.Join(new Point(1, 1)));
            var mules = game.Queries.Mules(Grade.VeryFine).Mule;
            var load = new[] { Value_.Create(7), Value_.Create(8, Grade.Unknown_, new[] { Grade.Poor }) };
            Commit(game.Calls.Hire(new[] { HireOrder.Idle() }));
            Commit(game.Calls.Hire(new[] { HireOrder.Idle(), HireOrder.Carry(load) }, Grade.VeryFine));
            Until("both fine mules have come", () => mules.Count == 2);

            var carrier = mules.Single(mule => !mule.Order.IsIdle);
            var carried = carrier.Order.AsCarry.Value;
            Check.That(carrier.Grade == Grade.VeryFine && carried.Hand == null && carrier.Order.AsKind_ == null, "the variant is read");
            Check.Equal(new[] { "7 Poor ", "8 Unknown_ Poor" }, carried.Load.Select(slot => $"{slot.Item} {slot.Grade} {(slot.Create_.HasValue ? slot.Create_.Value[0].ToString() : null)}"));
            Check.That(Finish(game.Calls.Hire(new HireOrder[0], Grade.Unknown)).Error.Code == ErrorCode.BadArguments, "no such variant is sent");
        }

        void SeveralOwners()
        {
            var game = new Game(Connect(new Options { GuestStorage = null }));
            Commit(game.Calls.Join(new Point(1, 1)));
            long key = Commit(game.Calls.Stow()).Value.AsInteger();
            var packs = game.Queries.Packs(key).Pack;
            Until("the pack has come", () => packs.Count == 1);
            var carried = packs.Single().At;
            Check.That(carried.OwnerTable == "walker", "a walker has it");
            Commit(game.Calls.Stow(key));
            Until("a stall has it", () => packs.Single().At.OwnerTable == "stall");
            Check.That(packs.Single().At.Owner == carried.Owner, "the two owners have one key");
            Check.Throws<InvalidCastException>(() => packs.Single().Untyped["at"].AsPlace("walker", mayBeInRoom: false));
        }

        void Rooms()
        {
            var client = Connect(new Options { GuestStorage = null });
            var game = new Game(client);
            long key = Commit(game.Calls.Dig()).Value.AsInteger();
            var bats = game.Queries.Bats(key).Bat;
            Until("the bat has come", () => bats.Count == 1);
            for (int step = 1; step <= 3; step++)
            {
                Commit(game.Calls.Flit(key, false));
                Until("it has flown", () => bats.Single().At.Position.Value.X == 1.5 + step);
                Check.That(bats.Single().At.Room == client.Me && bats.Single().At.RoomTable == "cave", "a step leaves it in its room");
            }
            Check.Throws<InvalidCastException>(() => bats.Single().Untyped["at"].AsPlace(null, mayBeInRoom: false));
            Commit(game.Calls.Flit(key, true));
            Until("it has left", () => bats.Count == 1 && bats.Single().At.Room == null);
            Check.That(bats.Single().At.Position.Value.Equals(new Point(3, 4)), "it is in the open world");
        }

        static void Defaults()
        {
            var made = Create_.Create();
            Check.Equal(new object[] { true, -3, "\"é\"", new[] { 1, 255 }, "(-0.5, 2)", 7, 2 },
                new object[] { made.Flag, made.Count, made.Note, made.Seal, made.To.ToString(), made.Value.Item, made.How.AsWalk.Value.Steps });
            Check.That(made.Share == 1e21 && made.Grades.Single() == Grade.VeryFine && made.Value.Grade == Grade.Poor, "the others are right too");
            Check.That(Create_.Create(count: Value.Null).Count == null && Kind_.Walk(5).AsWalk.Value.Steps == 5, "what is given is kept");
        }

        static string WithFirstField(string repository) =>
            File.ReadAllText(Path.Combine(repository, "clients/csharp/Tests~/game.ts"))
                .Replace("\"poor\", \"unknown\", \"very-fine\"", "{ poor: {}, unknown: {}, \"very-fine\": {}, rare: { by: t.key() } }")
                .Replace("default(\"poor\")", "default({ kind: \"poor\" })")
                .Replace("[\"very-fine\"]", "[{ kind: \"very-fine\" }]")
                .Replace(".where(\"grade\", \"==\", grade)", "") + "export const later = call(walker, {}, () => {});";

        void FirstField(string repository)
        {
            cluster.Publish(WithFirstField(repository));
            var client = Connect(new Options { GuestStorage = null });
            Until("the new game has come", () => client.Schema.Calls.Any(call => call.Name == "later"));
            var game = new Game(client);
            Commit(game.Calls.Join(new Point(1, 1)));
            Commit(game.Calls.Hire(new[] { HireOrder.Idle() }, Grade.VeryFine));
            var mules = game.Queries.Stable().Mule;
            Until("the mule has come", () => mules.Count == 1);
            Check.That(mules.Single().Grade == Grade.VeryFine, "an old variant is read");
        }

        /// <summary>Bug leads-20.</summary>
        void Renames(string repository)
        {
            cluster.Publish(WithFirstField(repository).Replace("subscription", "ticket")
                .Replace("at: t.owner(walker), ...awkward })", "at: t.owner(walker), ...awkward }).was(\"subscription\")")
                .Replace("grade: Grade.optional(), order", "rank: Grade.optional().was(\"grade\"), order").Replace("grade: args.grade", "rank: args.grade"));
            var reported = new List<Exception>();
            var client = Connect(new Options { GuestStorage = null }, reported.Add);
            Until("the new game has come", () => client.Schema.Tables.Any(table => table.Name == "ticket"));
            var game = new Game(client);
            Commit(game.Calls.Join(new Point(1, 1)));
            Commit(game.Calls.Hire(new[] { HireOrder.Idle() }, Grade.VeryFine));
            var mules = game.Queries.Stable().Mule;
            Until("the mule has come", () => mules.Count == 1);
            Check.Throws<InvalidCastException>(() => mules.Single().Grade.ToString());
            // Bug kits-7: the same goes for the fields of structs and variants, also those with a default.
            var renamed = ZoneDb.Value.Variant("carry", new Arguments { { "paw", 1L } });
            Check.Throws<InvalidCastException>(() => new HireOrder(renamed).AsCarry.Value.Hand.ToString());
            Check.Throws<InvalidCastException>(() => new HireOrder(ZoneDb.Value.Variant("carry", new Arguments { { "hand", renamed } })).AsCarry.Value.Hand.Value.Grade.ToString());
            var tickets = game.Queries.Queries_().Subscription_;
            Until("the missing table is reported", () => reported.OfType<InvalidCastException>().Any());
            Check.Throws<InvalidCastException>(() => tickets.ToList());
        }

        void Events()
        {
            var game = new Game(Connect(new Options { GuestStorage = null }));
            var stable = game.Queries.Stable();
            var heard = new List<string>();
            stable.Bray.Happened += bray => heard.Add(bray.Grade.ToString());
            stable.Subscription.Changed += change => heard.Add(change.Table);
            Until("the query is ready", () => stable.Subscription.IsReady);
            game.Calls.Prod(Grade.Poor);
            game.Calls.Hire(new[] { HireOrder.Idle() });
            game.Calls.Prod(Grade.VeryFine);
            Until("all three have come", () => heard.Count == 3);
            Check.Equal(new[] { "Poor", "mule", "VeryFine" }, heard);
            Check.Equal(0, stable.Subscription.Rows("bray").Count);
        }

        void Guests()
        {
            storedGuests = "guest.3.foreign";
            var heard = new List<Exception>();
            var first = Connect(new Options { GuestStorage = this }, heard.Add);
            Check.That(heard.Single().Message.StartsWith("the player begins again"), "the new guest is reported");
            Check.Equal($"guest.3.foreign {Stored(first)}", storedGuests);
            Check.Equal(first.Me, Connect(new Options { GuestStorage = this }).Me);
        }

        static string Stored(Client guest) => $"{guest.Credential.Split('@')[0]} {guest.Credential}";

        /// <summary>Another path of an edge stands for a relay or a new load balancer.</summary>
        void Homes()
        {
            var first = Connect(new Options { GuestStorage = null });
            string[] away = { cluster.Edges.First() + "/elsewhere" };
            // Releases 0.4 and 0.5 have stored this.
            storedGuests = first.Credential.Split('@')[0];
            Check.Equal(first.Me, Connect(new Options { GuestStorage = this }).Me);
            string stored = Stored(first).Replace("@", "@earlier,");
            Check.Equal(stored, storedGuests);

            Refusal refusal = null;
            Add(new Options { GuestStorage = this, Servers = away }).Stopped += why => refusal = why;
            Until("the client has stopped", () => refusal != null);
            Check.That(refusal.Code == ErrorCode.Forbidden && stored == storedGuests, "the guest is neither sent nor replaced");
            Check.That(Connect(new Options { GuestStorage = this, Servers = away, MayReplaceGuest = _ => true }).Me != first.Me, "the application may replace it");
            Check.Equal(first.Me, Connect(new Options { GuestStorage = this, Servers = away.Concat(cluster.Edges).ToArray() }).Me);
            Check.Equal(first.Me, Connect(new Options { GuestStorage = this, Servers = away }).Me);
        }

        void DefaultGuest()
        {
            var first = Connect(new Options());
            long me = first.Me;
            first.Dispose();
            string folder = Path.Combine(Environment.GetEnvironmentVariable("XDG_DATA_HOME"), "zonedb", "ZoneDb.Tests");
            Check.Equal(new[] { "guests", "lock" }, Directory.GetFiles(folder).Select(Path.GetFileName).OrderBy(name => name).ToArray());
            Check.Equal(Stored(first), File.ReadAllText(Path.Combine(folder, "guests")));
            var stat = new System.Diagnostics.ProcessStartInfo("stat", $"-c %a \"{folder}\"") { RedirectStandardOutput = true, UseShellExecute = false };
            using (var process = System.Diagnostics.Process.Start(stat)) Check.Equal("700", process.StandardOutput.ReadLine());

            // As an editor on Windows would save it.
            File.WriteAllText(Path.Combine(folder, "guests"), $"\ufeff{first.Credential}\r\n");
            foreach (var client in new[] { Connect(new Options()), Connect(new Options()) })
            {
                Check.Equal(me, client.Me);
                Check.That(Finish(new Game(client).Calls.Prod(Grade.Poor)).Outcome == Outcome.Committed, "each client's call commits");
            }
            Check.That(Connect(new Options { GuestStorage = null }).Me != me, "a client without a storage is a new guest");
        }

        void StartTogether(string stored, Action<Exception> onError)
        {
            storedGuests = stored;
            var players = new List<long>();
            for (int i = 0; i < 3; i++)
            {
                var client = Add(new Options { GuestStorage = this }, onError);
                client.Welcomed += _ => players.Add(client.Me);
                client.CallerChanged += players.Add;
                client.Stopped += errors.Add;
            }
            Until("all are welcomed", () => players.Count >= 3);
            Check.Equal(Enumerable.Repeat(Connect(new Options { GuestStorage = this }).Me, 3).ToArray(), players);
        }

        void FirstStarts()
        {
            StartTogether("guest.3.foreign@elsewhere", errors.Add);
            // Release 0.5 has stored this guest without homes, so it may be this world's, and its replacement is reported.
            var heard = new List<Exception>();
            StartTogether("guest.3.foreign", heard.Add);
            Check.That(heard.Any() && heard.All(it => it.Message.StartsWith("the player begins again")), "only the new guest is reported");

            var start = new ProcessStartInfo("mono", $"\"{typeof(Play).Assembly.Location}\" {cluster.Edges.First()}")
            {
                RedirectStandardInput = true, RedirectStandardOutput = true, UseShellExecute = false,
            };
            start.EnvironmentVariables["XDG_DATA_HOME"] += "-of-processes";
            var processes = Enumerable.Range(0, 4).Select(_ => Process.Start(start)).ToList();
            foreach (var process in processes) process.StandardOutput.ReadLine();
            foreach (var process in processes) process.StandardInput.Close();
            Check.Equal(1, processes.Select(process => long.Parse(process.StandardOutput.ReadLine())).ToList().Distinct().Count());
        }

        /// <summary>The whole of a process of <see cref="FirstStarts"/>. It connects once its input has ended.</summary>
        public static int PrintGuest(string server)
        {
            Console.WriteLine("ready");
            Console.In.ReadToEnd();
            using (var client = new Client(new Options { Servers = new[] { server } }))
            {
                for (; !client.IsWelcomed && client.State != ClientState.Offline; Thread.Sleep(1)) client.Update();
                Console.WriteLine(client.Me);
            }
            return 0;
        }

        void Tokens()
        {
            string subject = "41";
            var client = Connect(new Options { GetToken = () => Task.Delay(50).ContinueWith(_ => Jwt(subject)) });
            Check.Equal(41, client.Me);
            long caller = 0;
            client.CallerChanged += me => caller = me;
            subject = "42";
            client.GoOffline();
            var call = new Game(client).Calls.Join(new Point(1, 1));
            client.GoOnline();
            Until("the player has changed", () => caller == 42);
            Check.That(call.Answer.Outcome == Outcome.Refused, "one player's call does not run as another");

            Refusal stopped = null;
            Add(new Options { Token = "nonsense" }).Stopped += error => stopped = error;
            Until("the client has stopped", () => stopped != null);
            Check.That(stopped.Code == ErrorCode.Unauthorized, "the token is refused");
        }

        void Callbacks()
        {
            var thrown = new List<Exception>();
            var client = Connect(new Options { GuestStorage = null }, thrown.Add);
            var game = new Game(client);
            var call = game.Calls.Join(new Point(1, 1));
            call.Then(_ => { throw new InvalidDataException(); });
            var thread = ThreadAfter(call);
            Thread.Sleep(300);
            Check.That(!call.IsCompleted, "nothing is told between updates");
            Until("the call is answered", () => call.IsCompleted);
            Check.That(thread.IsCompleted && thread.Result == Thread.CurrentThread, "await resumes inside Update");
            Check.That(thrown.Single() is InvalidDataException, "the exception is reported");

            var mine = game.Queries.Queries_();
            Until("the result is whole", () => mine.Subscription.IsReady);
            var saved = client.Save();
            Commit(game.Calls.Step(new Point(2, 2)));
            Until("the step is seen", () => mine.Walker.Single().Steps == 1);
            client.Restore(saved);
            Check.Equal(0, mine.Walker.Single().Steps);
            client.GoOnline();
            Until("the step is seen again", () => mine.Walker.Single().Steps == 1);

            // Bug plugs-6.
            var told = new List<bool>();
            mine.Subscription.HasResultChanged += told.Add;
            client.Restore(null);
            Check.That(!mine.Subscription.HasResult, "a dropped result is not an empty one");
            client.Update();
            client.GoOnline();
            Until("the result is back", () => mine.Subscription.HasResult);
            Check.Equal("False True", string.Join(" ", told));

            var unanswered = game.Calls.Step(new Point(3, 3));
            var unready = game.Queries.Queries_();
            client.Dispose();
            Check.That(unanswered.IsCompleted && unready.Subscription.Error != null, "nothing waits for a client that is gone");
        }

        void Encryption()
        {
            byte[] pinned = new X509Certificate2(cluster.CertificateFile).RawData;
            var transport = new WebSocketTransport { ValidateCertificate = (_, offered, chain, faults) => offered.GetRawCertData().SequenceEqual(pinned) };
            var game = new Game(Connect(new Options { GuestStorage = null, Servers = new[] { cluster.EncryptedEdge }, Transport = transport }));
            var mine = game.Queries.Queries_();
            Commit(game.Calls.Join(new Point(1, 1)));
            for (int i = 0; i < 200; i++) game.Calls.Step(new Point(1, i % 60));
            Until("every step is seen", () => mine.Walker.Any(walker => walker.Steps == 200));

            using (var socket = new WebSocketTransport().Open(cluster.EncryptedEdge, "zonedb.v3.binary"))
            {
                Until("the handshake has ended", () => socket.State != SocketState.Opening);
                Check.That(socket.Error is AuthenticationException, $"the certificate is refused, and not: {socket.Error}");
            }
        }

        void NoServer()
        {
            var client = new Client(new Options { Servers = new[] { "ws://127.0.0.1:1" }, FirstWelcomeLimit = 200 });
            clients.Add(client);
            Refusal stopped = null;
            client.Stopped += error => stopped = error;
            Until("the client has stopped", () => stopped != null);
            Check.That(stopped.Message.Contains("ws://127.0.0.1:1") && client.State == ClientState.Offline, "it is offline, and names the address");
        }

        static async Task<Thread> ThreadAfter(PendingCall call)
        {
            await call;
            return Thread.CurrentThread;
        }

        /// <summary>Two players cross borders with several calls in flight, and watch the whole world. The logs then judge all that they saw.</summary>
        void Faults()
        {
            var walkers = new[] { new Walker(Connect(new Options { GuestStorage = null })), new Walker(Connect(new Options { GuestStorage = null })) };
            foreach (var walker in walkers) Commit(new Game(walker.Client).Calls.Join(new Point(1, 1)));
            Until("the results are whole", () => walkers.All(walker => walker.Frames.Count > 0));
            Func<bool, bool> walk = isDone =>
            {
                foreach (var walker in walkers) walker.Walk();
                return isDone;
            };
            Action<string> walkOn = when =>
            {
                int[] goals = walkers.Select(walker => walker.Committed.Count + 60).ToArray();
                Until($"both have walked on {when}", () => walk(walkers.Zip(goals, (walker, goal) => walker.Committed.Count >= goal).All(isThere => isThere)));
            };

            walkOn("at first");
            string writer = null;
            while (writer == null)
            {
                var status = Task.Run(() => cluster.WriterOf(0));
                Until("the writer is known", () => walk(status.IsCompleted));
                writer = status.Result;
            }
            cluster.Kill(writer);
            walkOn("without the writer");

            string edge = walkers[0].Client.Server;
            int resumes = walkers[0].Resumes;
            cluster.Kill(edge);
            walkOn("without the edge");

            Until("every call is answered", () => walkers.All(walker => walker.InFlight == 0));
            Until("both have seen the last steps", () => walkers.All(watcher => walkers.All(watcher.HasSeenAllOf)));
            Check.That(walkers[0].Resumes > resumes, "the first player has resumed on the other edge");
            var logs = new Logs(cluster.Run("log"));
            foreach (var walker in walkers) walker.CheckAgainst(logs);
            Console.WriteLine($"        {walkers.Sum(each => each.Frames.Count)} frames and {walkers.Sum(each => each.Committed.Count)} calls agree with the logs.");
        }

        Client Add(Options options, Action<Exception> onError = null)
        {
            options.Servers = options.Servers ?? cluster.Edges.ToArray();
            options.OnError = onError ?? errors.Add;
            options.FirstWelcomeLimit = Cluster.Patience.TotalMilliseconds;
            var client = new Client(options);
            client.Violated += errors.Add;
            clients.Add(client);
            return client;
        }

        Client Connect(Options options, Action<Exception> onError = null)
        {
            var client = Add(options, onError);
            bool isWelcomed = false;
            client.Welcomed += _ => isWelcomed = true;
            Until("the client is welcomed", () => isWelcomed);
            return client;
        }

        Answer Finish(PendingCall call)
        {
            Until("the call is answered", () => call.IsCompleted);
            return call.Answer;
        }

        Answer Commit(PendingCall call)
        {
            Check.Equal("Committed", Finish(call).ToString());
            return call.Answer;
        }

        /// <summary>The game's loop.</summary>
        void Until(string what, Func<bool> isDone)
        {
            for (var clock = Stopwatch.StartNew(); !isDone(); Thread.Sleep(5))
            {
                Check.That(clock.Elapsed < Cluster.Patience, what);
                foreach (var client in clients) client.Update();
                if (errors.Count > 0) throw new AggregateException(errors);
            }
        }

        static string Jwt(string subject)
        {
            Func<byte[], string> encode = bytes => Convert.ToBase64String(bytes).TrimEnd('=').Replace('+', '-').Replace('/', '_');
            string claims = "{\"sub\":\"" + subject + "\",\"exp\":" + (DateTimeOffset.UtcNow.ToUnixTimeSeconds() + 3600) + "}";
            string signed = encode(Encoding.UTF8.GetBytes("{\"alg\":\"HS256\"}")) + "." + encode(Encoding.UTF8.GetBytes(claims));
            using (var hmac = new HMACSHA256(Encoding.UTF8.GetBytes(Cluster.JwtSecret)))
                return signed + "." + encode(hmac.ComputeHash(Encoding.UTF8.GetBytes(signed)));
        }
    }
}
