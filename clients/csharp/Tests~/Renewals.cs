using System;

namespace ZoneDb.Tests
{
    /// <summary>Plays a server that renews or refuses a guest's credential.</summary>
    sealed class Renewals : ITransport, ISocket, IGuestStorage
    {
        byte[] next;
        string stored;
        bool isFull;
        int dials;

        public static void Run()
        {
            Program.Test("a guest's renewed credential is stored and reported", new Renewals().Play);
            Program.Test("a guest who was refused offers the stored credentials again", new Renewals().PlayRefusals);
            Program.Test("a new guest that cannot be stored stops the client, and later goes behind the guests that were refused", new Renewals().PlayFullStorage);
            Program.Test("a token function that has given nothing makes no guest", new Renewals().PlayEmptyToken);
            Program.Test("a client that is turned away until it gives up says why", new Renewals().PlayTurnedAway);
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
            stored = "first";
            var client = new Client(new Options { Servers = new[] { "ws://first" }, Transport = this, GuestStorage = this, SilenceLimit = Never, ConnectLimit = Never });
            string heard = null;
            client.Welcomed += _ => heard = "welcomed";
            client.Stopped += refusal => heard = refusal.Message;
            foreach (string expected in new[] { "cannot keep this guest: the disk is full", "welcomed" })
            {
                isFull = expected != "welcomed";
                client.GoOnline();
                foreach (var message in new[] { Scenes.Unauthorized, Scenes.Welcome })
                    for (next = message; next != null;) client.Update();
                Check.That(heard.StartsWith(expected), heard);
                Check.Equal(isFull, client.State == ClientState.Offline);
            }
            Check.Equal($"first {client.Credential}", stored);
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
            stored = "first second";
            var options = new Options { Servers = new[] { "ws://first" }, Transport = this, GuestStorage = this, SilenceLimit = Never, ConnectLimit = Never };
            var client = new Client(options);
            foreach (string offered in new[] { "first", "second", "" })
            {
                Check.Equal(offered, client.Credential);
                next = Scenes.Unauthorized;
                while (next != null) client.Update();
            }
            Check.That(client.State == ClientState.Offline, "the client has stopped");
            client.GoOnline();
            Check.Equal("first", client.Credential);
        }

        void Play()
        {
            const double Never = double.PositiveInfinity;
            var options = new Options { Servers = new[] { "ws://first" }, Transport = this, GuestStorage = this, SilenceLimit = Never, ConnectLimit = Never };
            var client = new Client(options);
            string heard = null;
            client.CredentialChanged += credential => heard = credential;
            foreach (var welcome in new[] { Scenes.Welcome, Scenes.RenewingWelcome })
            {
                client.GoOffline();
                client.GoOnline();
                next = welcome;
                while (next != null) client.Update();
            }
            Check.Equal("a renewed guest", heard);
            Check.That(stored.StartsWith("a renewed guest"), "the new credential is offered first");
        }

        string IGuestStorage.Load() => stored;

        void IGuestStorage.Save(string text)
        {
            if (isFull) throw new System.IO.IOException("the disk is full");
            stored = text;
        }

        ISocket ITransport.Open(string url, string subprotocols)
        {
            dials++;
            return this;
        }

        SocketState ISocket.State => SocketState.Open;
        Exception ISocket.Error => null;
        void ISocket.Send(byte[] message) { }
        void IDisposable.Dispose() { }

        bool ISocket.TryReceive(out ArraySegment<byte> message)
        {
            message = new ArraySegment<byte>(next ?? new byte[0]);
            next = null;
            return message.Count > 0;
        }
    }
}
