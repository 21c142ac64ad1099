using System;
using System.Collections.Concurrent;
using System.IO;
using System.Net;
using System.Net.Security;
using System.Net.Sockets;
using System.Threading;

namespace ZoneDb
{
    /// <summary>
    /// The default transport. Each socket has a thread that reads and one that writes, so WebGL cannot use it.
    /// It does without the runtime's ClientWebSocket, which in Mono allocates over 2 KB for each message that it receives.
    /// </summary>
    public sealed class WebSocketTransport : ITransport
    {
        /// <summary>Replaces the system's check of a wss server's certificate, such as to pin one. It runs on another thread.</summary>
        public RemoteCertificateValidationCallback ValidateCertificate;

        /// <summary>Each socket begins with the next IP address of its host, so that a dead one does not hold up every attempt.</summary>
        int turn;

        public ISocket Open(string url, string subprotocols)
        {
            var address = new Uri(url);
            if (address.Scheme != "ws" && address.Scheme != "wss") throw new ArgumentException($"{url} does not begin with ws:// or wss://");
            return new ThreadedSocket(address, subprotocols, ValidateCertificate, Interlocked.Increment(ref turn) - 1);
        }

        sealed class ThreadedSocket : ISocket
        {
            struct Outgoing
            {
                public int Opcode;
                public byte[] Payload;
            }

            readonly Inbox inbox = new Inbox();
            readonly BlockingCollection<Outgoing> outbox = new BlockingCollection<Outgoing>();
            readonly CancellationTokenSource closing = new CancellationTokenSource();
            volatile SocketState state;

            public ThreadedSocket(Uri address, string subprotocols, RemoteCertificateValidationCallback validate, int turn)
            {
                Start("zonedb reader", () => Run(address, subprotocols, validate, turn));
            }

            public SocketState State => state;
            public Exception Error { get; private set; }

            public void Send(byte[] message) => outbox.Add(new Outgoing { Opcode = WebSocketStream.Binary, Payload = message });
            public bool TryReceive(out ArraySegment<byte> message) => inbox.TryTake(out message);

            /// <summary>Closing a socket on which another thread is blocked can take a while, so the game's thread does not do it.</summary>
            public void Dispose()
            {
                inbox.Close();
                ThreadPool.QueueUserWorkItem(_ => closing.Cancel());
            }

            static void Start(string name, ThreadStart work) => new Thread(work) { Name = name, IsBackground = true }.Start();

            void Run(Uri address, string subprotocols, RemoteCertificateValidationCallback validate, int turn)
            {
                try
                {
                    Stream stream = new NetworkStream(Connect(address, turn));
                    if (address.Scheme == "wss")
                    {
                        var encrypted = new SslStream(stream, false, validate);
                        encrypted.AuthenticateAsClient(address.IdnHost);
                        stream = encrypted;
                    }
                    var socket = new WebSocketStream(stream, ping => outbox.Add(new Outgoing { Opcode = WebSocketStream.Pong, Payload = ping }));
                    socket.Handshake(address, subprotocols);
                    Start("zonedb writer", () => WriteAll(socket));
                    state = SocketState.Open;
                    ArraySegment<byte> message;
                    while (socket.TryRead(out message)) inbox.Add(message);
                }
                catch (Exception error)
                {
                    Error = error;
                }
                state = SocketState.Closed;
                closing.Cancel();
            }

            /// <summary>Tries each IP address of the host until one does not refuse.</summary>
            Socket Connect(Uri address, int turn)
            {
                int port = address.Port >= 0 ? address.Port : address.Scheme == "wss" ? 443 : 80;
                var hosts = Dns.GetHostAddresses(address.IdnHost);
                Exception failure = new IOException($"{address.Host} has no address");
                for (int i = 0; i < hosts.Length && !closing.IsCancellationRequested; i++)
                {
                    var host = hosts[(turn + i) % hosts.Length];
                    try
                    {
                        var socket = new Socket(host.AddressFamily, SocketType.Stream, ProtocolType.Tcp) { NoDelay = true };
                        closing.Token.Register(socket.Dispose);
                        socket.Connect(host, port);
                        return socket;
                    }
                    catch (SocketException error)
                    {
                        failure = error;
                    }
                }
                throw failure;
            }

            void WriteAll(WebSocketStream socket)
            {
                try
                {
                    foreach (var next in outbox.GetConsumingEnumerable(closing.Token)) socket.Write(next.Opcode, next.Payload);
                }
                catch (Exception)
                {
                    // The reader meets the same end, after it has read any goodbye that came first, and it reports that end.
                }
            }
        }
    }
}
