using System;

namespace ZoneDb.Tests
{
    /// <summary>Plays a server that renews or refuses a guest's credential.</summary>
    sealed class Renewals : ITransport, ISocket, IGuestStorage
    {
        byte[] next;
        string stored;

        public static void Run()
        {
            Program.Test("a guest's renewed credential is stored and reported", new Renewals().Play);
            Program.Test("a guest who was refused offers the stored credentials again", new Renewals().PlayRefusals);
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
        void IGuestStorage.Save(string text) => stored = text;
        ISocket ITransport.Open(string url, string subprotocols) => this;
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
