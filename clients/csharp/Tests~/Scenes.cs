using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Linq;

namespace ZoneDb.Tests
{
    /// <summary>Replays what the Rust client did in clients/vectors.json, and expects the same bytes, events and rows after every step.</summary>
    sealed class Scenes
    {
        /// <summary>A client chooses among equal addresses at random, so the vectors name them in the order in which it first dials them.</summary>
        static readonly string[] Addresses = { "ws://first", "ws://second", "ws://third" };

        /// <summary>A welcome whose game has the tables `hero` and `thing`, and the query `near`.</summary>
        public static byte[] Welcome;
        /// <summary>A goodbye that refuses the credential.</summary>
        public static byte[] Unauthorized;

        readonly Json scene;
        Core core;
        double now;
        SavedResults saved;

        Scenes(Json scene, int steps = 0)
        {
            this.scene = scene;
            Restart();
            foreach (var step in scene["steps"].Items.Take(steps)) Do(step["do"]);
            core.Events.Clear();
            core.Effects.Clear();
        }

        public static void Run(string repository)
        {
            var scenes = Json.Parse(File.ReadAllText(Path.Combine(repository, "clients/vectors.json"))).Items;
            Welcome = scenes[0]["steps"][2]["do"][1].Hex;
            Unauthorized = scenes.First(scene => scene["name"].Text.StartsWith("a stop fails"))["steps"][6]["do"][1].Hex;
            foreach (var scene in scenes) Program.Test(scene["name"].Text, new Scenes(scene).Replay);

            Program.Test("a message that is cut short is a violation, and no damaged byte causes a crash", () =>
            {
                foreach (var scene in scenes.Take(3))
                    for (int index = 0; index < scene["steps"].Items.Length; index++)
                        if (scene["steps"][index]["do"][0].Text == "receive") Damage(scene, index);
            });

            Program.Test("no damage to a scene's messages causes a crash", () =>
                Program.Fuzz("damaged scenes", seed => new Scenes(scenes[seed % scenes.Length]).ReplayDamaged(new Random(seed))));

            Program.Test("a call waits while 1,024 before it to its row may need their answers remembered", () =>
            {
                var player = new Scenes(scenes[0], 3);
                for (int i = 0; i < 1030; i++) player.Call("ping", null);
                Check.Equal(1024, player.core.Effects.Count);
                player.Receive(1, 2, 3);
                Check.Equal(1024, player.core.Effects.Count);
                player.Receive(1, 1, 3);
                Check.Equal(1026, player.core.Effects.Count);
            });

            Program.Test("an unanswered call to one row does not hold up calls to another", () =>
            {
                var player = new Scenes(scenes[0], 3);
                player.Call("poke", new Arguments { { "who", 9 } });
                for (int i = 0; i < 1024; i++) player.Call("ping", null);
                player.Call("poke", new Arguments { { "who", 9 } });
                Check.Equal(1026, player.core.Effects.Count);
            });

            Program.Test("an argument that is left out may be one that the game no longer has", () =>
            {
                var player = new Scenes(scenes[0], 3);
                player.Call("ping", new Arguments { { "removed", default(Value) } });
                Check.Throws<Refusal>(() => player.Call("ping", new Arguments { { "removed", Value.Null } }));
            });

            Program.Test("half of a surrogate pair is refused, and not replaced in silence", () =>
            {
                var player = new Scenes(scenes[0], 3);
                Check.Throws<Refusal>(() => player.Call("poke", new Arguments { { "who", 9 }, { "note", "\ud83e" } }));
                player.Call("poke", new Arguments { { "who", 9 }, { "note", "\ud83e\udd80" } });
            });
        }

        static void Damage(Json scene, int index)
        {
            byte[] whole = scene["steps"][index]["do"][1].Hex;
            for (int at = 0; at < whole.Length; at++)
            {
                var player = new Scenes(scene, index);
                player.Receive(whole.Take(at).ToArray());
                Check.That(player.core.Events[0].Kind == EventKind.Violation, "a short message is a violation");
                new Scenes(scene, index).Receive(whole.Select((each, i) => i == at ? (byte)~each : each).ToArray());
            }
        }

        void ReplayDamaged(Random random)
        {
            var steps = scene["steps"].Items.Select(step => step["do"]).ToArray();
            int messages = steps.Count(step => step[0].Text == "receive");
            foreach (var step in steps)
            {
                if (step[0].Text == "receive")
                {
                    var bytes = step[1].Hex.ToList();
                    while (random.Next(messages + 1) == 0) Edit(bytes, random);
                    Receive(bytes.ToArray());
                    continue;
                }
                // These steps rely on the game and the rows that the undamaged scene has.
                try { Do(step); }
                catch when (new[] { "call", "bad call", "subscribe", "sorted", "keeps" }.Contains(step[0].Text)) { }
            }
        }

        static void Edit(List<byte> bytes, Random random)
        {
            bool replacesOne = random.Next(2) == 0;
            int at = random.Next(bytes.Count + 1);
            bytes.RemoveRange(at, Math.Min(replacesOne ? 1 : random.Next(3), bytes.Count - at));
            for (int count = replacesOne ? 1 : random.Next(11); count > 0; count--)
                bytes.Insert(at, (byte)new[] { random.Next(256), random.Next(13), 255 }[random.Next(3)]);
        }

        void Replay()
        {
            // What an application would hold if it knew only what its row listeners were told.
            var told = new Dictionary<string, Row>();
            foreach (var step in scene["steps"].Items)
            {
                string where = Json.Canonical(step["do"]);
                Do(step["do"]);
                if (step["do"][0].Text == "restart") told.Clear();
                var changes = core.Events.Where(each => each.Kind == EventKind.Change).Select(each => each.Change).ToArray();
                var heard = changes.Where(each => each.IsEvent).Select(each => new object[] { each.Subscription, each.Table, Json.Of(each.New) });
                Check.Equal(step["heard"].Raw ?? new object[0], heard, where);
                foreach (var change in changes.Where(each => !each.IsEvent))
                {
                    string name = $"{change.Subscription} {change.Table} {change.Key}";
                    Check.That(change.Old == (told.ContainsKey(name) ? told[name] : null), $"{name} is told with its old row at {where}");
                    if (change.New != null) told[name] = change.New;
                    else told.Remove(name);
                }
                var events = core.Events.Where(each => each.Kind != EventKind.Change && each.Kind != EventKind.Frame);
                Check.Equal(step["effects"], core.Effects.Select(Describe), where);
                Check.Equal(step["events"], events.Select(Describe), where);
                Check.Equal(step["rows"], told.ToDictionary(each => each.Key, each => Json.Of(each.Value)), where);
                Check.Equal(step["rows"], HeldRows(), where);
                core.Effects.Clear();
                core.Events.Clear();
            }
        }

        Dictionary<string, object> HeldRows()
        {
            var held = new Dictionary<string, object>();
            foreach (var result in core.Stream.CopyRows())
                foreach (var row in result.Value) held[$"{result.Key} {row.Table.Name} {row.Key}"] = Json.Of(row);
            return held;
        }

        void Do(Json input)
        {
            Json first = input[1];
            switch (input[0].Text)
            {
                case "online": core.GoOnline(now); break;
                case "offline": core.GoOffline(); break;
                case "open": core.OnOpen(now, first.Raw == null ? core.Link.Attempts.LatestSocket : first.Int); break;
                case "closed": core.OnClosed(now, first.Raw == null ? core.Link.Attempts.LatestSocket : first.Int); break;
                case "delayed": core.Link.ExcuseDelay(now += first.Double, double.PositiveInfinity); break;
                case "wait": core.Poll(now += first.Double); break;
                case "save": saved = core.Stream.Save(); break;
                case "restore": core.GoOffline(); core.Stream.Restore(saved); break;
                case "discard": core.GoOffline(); core.Stream.Discard(); break;
                case "renewing": core.Link.RenewsCredential = true; break;
                case "restart": Restart(); break;
                case "credential": core.RenewCredential(first.Text); break;
                case "keeps": Check.Equal(first.Text, core.Credential); break;
                case "awaiting credential": core.Link.SetAwaitingCredential(now, first.Bool); break;
                case "call": Call(first.Text, input[2].ToArguments("y")); break;
                case "subscribe": core.Subscribe(first.Text, Packing.Pack(core.World.Schema.Queries, first.Text, input[2].ToArguments("y"))); break;
                case "unsubscribe": core.Unsubscribe(first.Int); break;
                case "sorted": Check.Equal(input[3], Order.Sort(core.Stream.ResultOf(first.Int).AllRows).Select(row => row.Key)); break;
                case "receive": Receive(first.Hex); break;
                case "bad call":
                    Arguments arguments;
                    try { arguments = input[2].ToArguments("y"); }
                    catch (InvalidCastException) { break; } // The compiler refuses such a call.
                    Check.Throws<Refusal>(() => Call(first.Text, arguments));
                    break;
                default: throw new Exception($"the input {input[0].Text} is unknown");
            }
        }

        void Call(string name, Arguments arguments) => core.Call(now, name, Packing.Pack(core.World.Schema.Calls, name, arguments));
        void Receive(params byte[] bytes) => core.OnBytes(now, new ArraySegment<byte>(bytes));

        void Restart()
        {
            var options = new Options
            {
                Servers = Addresses.Take(scene["gateways"].Int).ToArray(),
                AttemptsAtOnce = scene["attempts_at_once"].Int,
                Resend = scene["resend"].Bool,
                BackoffMost = 0,
                BackoffLimit = 0,
            };
            core = new Core(options, scene["session"].Long, () => 0);
        }

        static string Describe(Effect effect)
        {
            if (effect.Kind == EffectKind.Send) return $"send {Json.HexOf(effect.Message)}";
            return effect.Kind == EffectKind.Connect ? $"connect {effect.Socket} {effect.Url}" : $"close {effect.Socket}";
        }

        static List<object> Describe(Event told)
        {
            var answer = told.Detail as Answer;
            var parts = new List<object> { answer != null ? Json.Name(answer.Outcome) : Json.Name(told.Kind) };
            if (told.Id != 0 || told.Kind == EventKind.Queued) parts.Add(told.Id);
            if (answer?.Outcome == Outcome.Committed) parts.AddRange(new[] { answer.Shard, answer.Position, Json.Of(answer.Value) });
            if (told.Detail is Enum) parts.Add(told.Detail.ToString().ToLowerInvariant());
            if (told.Detail is Refusal) parts.Add(Json.Name(((Refusal)told.Detail).Code));
            if (told.Detail is int[]) parts.Add(told.Detail);
            return parts;
        }
    }
}
