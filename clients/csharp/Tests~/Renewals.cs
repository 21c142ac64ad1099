using System;

namespace ZoneDb.Tests
{
    /// <summary>Welcomes a guest twice, the second time with a new credential.</summary>
    sealed class Renewals : ITransport, ISocket, IGuestStorage
    {
        byte[] next;
        string stored;

        public static void Run() => Program.Test("a guest's renewed credential is stored and reported", new Renewals().Play);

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
