using System;
using System.IO;
using System.Linq;

namespace ZoneDb.Tests
{
    /// <summary>Plays a server that renews or refuses a guest's credential.</summary>
    sealed class Renewals : ITransport, ISocket, IGuestStorage
    {
        byte[] next;
        string stored;
        bool isFull;
        int dials;
        long session;

        public static void Run(string repository)
        {
            foreach (var change in Json.Parse(File.ReadAllText(Path.Combine(repository, "clients/guests.json"))).Items)
                Program.Test(change["name"].Text, () => Check.Equal(
                    change["after"].Text,
                    Guests.WithGuest(change["before"].Text, Guest.Parse(change["welcomed"].Text), Guest.Parse(change["offered"].Text ?? ""))));
            Program.Test("a guest's renewed credential is stored and reported", new Renewals().Play);
            Program.Test("a guest who was refused offers the stored credentials again", new Renewals().PlayRefusals);
            Program.Test("a new guest that cannot be stored stops the client, and later goes behind the guests that were refused", new Renewals().PlayFullStorage);
            Program.Test("a token function that has given nothing makes no guest", new Renewals().PlayEmptyToken);
            Program.Test("a client that is turned away until it gives up says why", new Renewals().PlayTurnedAway);
        }

        /// <summary>The first scene's welcome is for the player 1, and has no credential.</summary>
        static byte[] Welcome(string credential) =>
            new Writer().Byte(3).Long(1).Bool(true).Text(credential).ToArray().Concat(Scenes.Welcome.Skip(3)).ToArray();

        static byte[] Proof(string proofs) => new Writer().Byte(8).Long((long)ErrorCode.Proof).Text(proofs).ToArray();

        void Deliver(Client client, params byte[][] messages)
        {
            foreach (var message in messages)
                for (next = message; next != null;) client.Update();
        }

        void PlayTurnedAway()
        {
            const double Never = double.PositiveInfinity;
            var client = new Client(new Options { Servers = new[] { "ws://first" }, Transport = this, GuestStorage = this, SilenceLimit = Never, ConnectLimit = Never, FirstWelcomeLimit = 2000 });
            string heard = null;
            client.Stopped += refusal => heard = refusal.Message;
            for (next = new byte[] { 8, 6, 3, (byte)'k', (byte)'e', (byte)'y' }; heard == null;) client.Update();
            Check.That(heard.EndsWith(": key"), heard);
            client.GoOnline();
            for ((heard, next) = (null, null); heard == null;) client.Update();
            Check.That(heard.StartsWith("no server answers"), heard);
            client.Dispose();
        }

        void PlayFullStorage()
        {
            const double Never = double.PositiveInfinity;
            stored = "guest.2.first";
            var client = new Client(new Options { Servers = new[] { "ws://first" }, MayReplaceGuest = _ => true, Transport = this, GuestStorage = this, SilenceLimit = Never, ConnectLimit = Never });
            string heard = null;
            client.Welcomed += _ => heard = "welcomed";
            client.Stopped += refusal => heard = refusal.Message;
            foreach (string expected in new[] { "cannot keep this guest: the disk is full", "welcomed" })
            {
                isFull = expected != "welcomed";
                client.GoOnline();
                Deliver(client, Proof(""), Scenes.Unauthorized, Welcome("guest.1.new"));
                Check.That(heard.StartsWith(expected), heard);
                Check.Equal(isFull, client.State == ClientState.Offline);
            }
            Check.Equal($"guest.2.first guest.1.new {client.Credential}", stored);
        }

        void PlayEmptyToken()
        {
            double now = 0;
            int asked = 0;
            var client = new Client(new Options
            {
                Servers = new[] { "ws://first", "ws://second" }, Transport = this, Clock = () => now, OnError = _ => { },
                GetToken = () => System.Threading.Tasks.Task.FromResult(++asked < 3 ? "" : "a JWT"),
            });
            for (; dials == 0 && now < 10000; now += 10) client.Update();
            Check.Equal(1, dials);
            Check.Equal("a JWT", client.Credential);
        }

        void PlayRefusals()
        {
            const double Never = double.PositiveInfinity;
            stored = "guest.2.first guest.3.second";
            var options = new Options { Servers = new[] { "ws://first" }, MayReplaceGuest = _ => true, Transport = this, GuestStorage = this, SilenceLimit = Never, ConnectLimit = Never };
            var client = new Client(options);
            foreach (string offered in new[] { "guest.2.first", "guest.3.second", "" })
            {
                Check.Equal(offered, client.Credential);
                if (offered != "") Deliver(client, Proof(""));
                Deliver(client, Scenes.Unauthorized);
            }
            Check.That(client.State == ClientState.Offline, "the client has stopped");
            client.GoOnline();
            Check.Equal("guest.2.first", client.Credential);
        }

        void Play()
        {
            const double Never = double.PositiveInfinity;
            var options = new Options { Servers = new[] { "ws://first" }, Transport = this, GuestStorage = this, SilenceLimit = Never, ConnectLimit = Never };
            var client = new Client(options);
            string heard = null;
            client.CredentialChanged += credential => heard = credential;
            Deliver(client, Welcome("guest.1.first"));
            client.GoOffline();
            client.GoOnline();
            Deliver(client, Proof(Guest.Hash($"{session} ws://first guest.1.first")), Welcome("guest.1.renewed"));
            Check.Equal($"guest.1.renewed@{Guest.Address("ws://first")}", heard);
            Check.That(stored.StartsWith("guest.1.renewed guest.1.first "), "the new credential is offered first");
        }

        string IGuestStorage.Load() => stored;

        void IGuestStorage.Save(string text)
        {
            if (isFull) throw new IOException("the disk is full");
            stored = text;
        }

        ISocket ITransport.Open(string url, string subprotocols)
        {
            dials++;
            return this;
        }

        SocketState ISocket.State => SocketState.Open;
        Exception ISocket.Error => null;
        void IDisposable.Dispose() { }

        /// <summary>Notes the session of a hello that has no credential.</summary>
        void ISocket.Send(byte[] message)
        {
            if (message.Length > 2 && message[0] == 0 && message[1] == 0)
                session = new Reader(new ArraySegment<byte>(message, 2, message.Length - 2)).Long();
        }

        bool ISocket.TryReceive(out ArraySegment<byte> message)
        {
            message = new ArraySegment<byte>(next ?? new byte[0]);
            next = null;
            return message.Count > 0;
        }
    }
}
