using System;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Sockets;
using System.Security.Cryptography;
using System.Text;
using System.Text.RegularExpressions;
using System.Threading;

namespace ZoneDb.Tests
{
    /// <summary>Tests the default transport on loopback, with what a proxy may send and zonedb's own servers do not.</summary>
    sealed class Sockets : IDisposable
    {
        readonly TcpListener listener = new TcpListener(IPAddress.Loopback, 0);
        Stream server;

        Sockets() { listener.Start(); }

        public static void Run()
        {
            Test("a socket joins fragments, answers pings, carries long messages, and reads all that came before a close", test => test.Framing());
            Test("a socket that is disposed of closes, also while it waits for its handshake", test => test.Disposal());
            Test("a server that is not zonedb's is refused", test => test.WrongServer());
            Test("receiving from a real socket allocates nothing", test => test.Allocation());
            Program.Test("a damaged WebSocket stream only ever causes an IOException", Damage);
        }

        static void Damage()
        {
            byte[] response = Encoding.ASCII.GetBytes("HTTP/1.1 101 OK\r\nSec-WebSocket-Accept: a\r\nSec-WebSocket-Protocol: game\r\n\r\n");
            byte[] frames = { 0x02, 2, 1, 2, 0x89, 1, 9, 0x80, 126, 0, 1, 3, 0x8a, 0, 0x82, 127, 0, 0, 0, 0, 0, 0, 0, 2, 4, 5, 0x88, 0 };
            Program.Fuzz("damaged streams", seed =>
            {
                var random = new Random(seed);
                bool isResponse = seed % 4 == 0;
                var bytes = (isResponse ? response : frames).ToList();
                for (int edits = random.Next(1, 5); edits > 0; edits--)
                {
                    int at = random.Next(bytes.Count), kind = random.Next(4);
                    if (kind > 0) bytes.RemoveAt(at);
                    if (kind < 3) bytes.Insert(at, (byte)random.Next(256));
                }
                var reader = new WebSocketStream(new Replay(bytes.ToArray()), ping => { });
                try
                {
                    if (isResponse) reader.Handshake(new Uri("ws://edge"), "game");
                    ArraySegment<byte> message;
                    while (reader.TryRead(out message)) Check.That(message.Count < bytes.Count, "a message is shorter than its stream");
                }
                catch (IOException) { }
            });
        }

        /// <summary>A server that says these bytes, whatever it is sent.</summary>
        sealed class Replay : MemoryStream
        {
            public Replay(byte[] bytes) : base(bytes) { }
            public override void Write(byte[] buffer, int offset, int count) { }
        }

        static void Test(string name, Action<Sockets> body) => Program.Test(name, () =>
        {
            using (var test = new Sockets()) body(test);
        });

        void Framing()
        {
            var socket = Dial();
            Upgrade("game");
            Until(() => socket.State == SocketState.Open);
            Write(0x02, 2, 1, 2, 0x89, 1, 9, 0x80, 1, 3);
            Check.Equal(new[] { 9 }, ReadFrame(0x8a, 0x81));

            byte[] large = Enumerable.Range(0, 70000).Select(i => (byte)(i % 251)).ToArray();
            socket.Send(large);
            Check.That(ReadFrame(0x82, 0xff, 0, 0, 0, 0, 0, 1, 0x11, 0x70).SequenceEqual(large), "the long message is sent whole");
            Write(0x82, 127, 0, 0, 0, 0, 0, 1, 0x11, 0x70);
            Write(large);
            Write(0x88, 0);
            Until(() => socket.State == SocketState.Closed);

            ArraySegment<byte> message;
            Check.That(socket.TryReceive(out message) && message.SequenceEqual(new byte[] { 1, 2, 3 }), "the fragments are joined");
            Check.That(socket.TryReceive(out message) && message.SequenceEqual(large), "the long message is received whole");
            Check.That(!socket.TryReceive(out message), "nothing else has come");
        }

        void Disposal()
        {
            foreach (bool isOpen in new[] { false, true })
            {
                var socket = Dial();
                if (isOpen) Upgrade("game");
                else ReadRequest();
                Until(() => !isOpen || socket.State == SocketState.Open);
                socket.Dispose();
                Check.Equal(-1, server.ReadByte());
                Until(() => socket.State == SocketState.Closed);
            }
        }

        void WrongServer()
        {
            var socket = Dial();
            Upgrade("chat");
            Until(() => socket.State == SocketState.Closed);
            Check.Equal("the server does not speak game", socket.Error.Message);
        }

        /// <summary>Runs the reading thread's loop on this thread, because the runtime counts allocations for one thread only.</summary>
        void Allocation()
        {
            using (var client = new TcpClient())
            {
                client.Connect((IPEndPoint)listener.LocalEndpoint);
                Accept();
                var reader = new WebSocketStream(client.GetStream(), null);
                var inbox = new Inbox();
                byte[] frame = new byte[] { 0x82, 126, 1, 0 }.Concat(new byte[256]).ToArray();
                long before = 0, bytes = 0;
                for (int i = 0; i < 1100; i++)
                {
                    if (i == 100) before = GC.GetAllocatedBytesForCurrentThread();
                    Write(frame);
                    ArraySegment<byte> message;
                    if (reader.TryRead(out message)) inbox.Add(message);
                    while (inbox.TryTake(out message)) bytes += message.Count;
                }
                long allocated = GC.GetAllocatedBytesForCurrentThread() - before;
                Check.Equal(new[] { 0, 1100 * 256 }, new[] { allocated, bytes });
            }
        }

        ISocket Dial()
        {
            var socket = new WebSocketTransport().Open($"ws://{listener.LocalEndpoint}", "game");
            Until(listener.Pending);
            Accept();
            return socket;
        }

        void Accept()
        {
            server?.Dispose();
            var accepted = listener.AcceptSocket();
            accepted.NoDelay = true;
            server = new NetworkStream(accepted, true) { ReadTimeout = (int)Cluster.Patience.TotalMilliseconds };
        }

        string ReadRequest()
        {
            string request = "";
            while (!request.EndsWith("\r\n\r\n", StringComparison.Ordinal)) request += (char)Read(1).Single();
            return request;
        }

        void Upgrade(string subprotocol)
        {
            string key = Regex.Match(ReadRequest(), @"Sec-WebSocket-Key: (\S+)").Groups[1].Value;
            string accept = Convert.ToBase64String(SHA1.Create().ComputeHash(Encoding.ASCII.GetBytes(key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11")));
            Write(Encoding.ASCII.GetBytes($"HTTP/1.1 101 OK\r\nsec-websocket-accept: {accept}\r\nsec-websocket-protocol: {subprotocol}\r\n\r\n"));
        }

        /// <summary>Expects this header, and returns the payload without its mask.</summary>
        byte[] ReadFrame(params byte[] header)
        {
            Check.Equal(header, Read(header.Length));
            int length = header.Length == 2 ? header[1] & 127 : header.Skip(2).Aggregate(0, (sum, next) => sum << 8 | next);
            byte[] mask = Read(4);
            return Read(length).Select((each, i) => (byte)(each ^ mask[i % 4])).ToArray();
        }

        byte[] Read(int count) => new BinaryReader(server).ReadBytes(count);
        void Write(params byte[] bytes) => server.Write(bytes, 0, bytes.Length);
        static void Until(Func<bool> isDone) => Check.That(SpinWait.SpinUntil(isDone, Cluster.Patience), "the socket gets on");

        public void Dispose()
        {
            server?.Dispose();
            listener.Stop();
        }
    }
}
