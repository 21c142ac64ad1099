using System;
using System.Collections.Generic;

namespace ZoneDb.Tests
{
    /// <summary>A game whose updates are far apart, on a clock of its own. Its sockets say only what a test has them say.</summary>
    sealed class SlowUpdates : ITransport
    {
        sealed class Socket : ISocket
        {
            public byte[] Next;
            public SocketState State { get; set; }
            public Exception Error => null;
            public void Send(byte[] message) { }
            public void Dispose() => State = SocketState.Closed;

            public bool TryReceive(out ArraySegment<byte> message)
            {
                message = new ArraySegment<byte>(Next ?? new byte[0]);
                Next = null;
                return message.Count > 0;
            }
        }

        readonly List<Socket> sockets = new List<Socket>();
        readonly Client client;
        double now;
        bool hasStopped;

        SlowUpdates()
        {
            client = new Client(new Options { Servers = new[] { "ws://first", "ws://second" }, Transport = this, GuestStorage = null, Clock = () => now });
            client.Stopped += _ => hasStopped = true;
            Update(1, 0);
        }

        public static void Run()
        {
            foreach (double gap in new[] { 200, 300, 400, 900, 5000 })
                Program.Test($"a game that updates every {gap} ms leaves a silent server", () => new SlowUpdates().LeaveSilentServer(gap));
            Program.Test("one long frame is not held against a server", () => new SlowUpdates().OutlastLongFrames());
            Program.Test("a game whose every update is late still stops if no server answers", () => new SlowUpdates().Stop());
        }

        void LeaveSilentServer(double gap)
        {
            Welcome();
            Update(6, gap);
            Check.That(sockets.Count > 1, "another server is dialled");
            Update(10, gap);
            Check.That(sockets[0].State == SocketState.Closed, "the silent one is given up");
        }

        void OutlastLongFrames()
        {
            Update(1, 20000);
            Check.That(!hasStopped, "the client has not stopped");
            Welcome();
            Update(1, 20000);
            Check.That(client.State == ClientState.Live && sockets.Count == 1, "it keeps its first connection");
        }

        void Stop()
        {
            Update(61, 1000);
            Check.That(hasStopped, "the client has stopped");
        }

        void Welcome()
        {
            sockets[0].State = SocketState.Open;
            sockets[0].Next = Scenes.Welcome;
            Update(2, 1);
            Check.That(client.IsWelcomed, "the client is welcomed");
        }

        void Update(int times, double gap)
        {
            for (int i = 0; i < times; i++)
            {
                now += gap;
                client.Update();
            }
        }

        ISocket ITransport.Open(string url, string subprotocols)
        {
            sockets.Add(new Socket());
            return sockets[sockets.Count - 1];
        }
    }
}
