using System;
using System.IO;
using System.Linq;
using System.Security.Cryptography;
using System.Text;

namespace ZoneDb
{
    /// <summary>
    /// The client's side of RFC 6455 over a blocking stream, for binary messages and without extensions.
    /// One thread may read while another writes.
    /// </summary>
    internal sealed class WebSocketStream
    {
        public const int Binary = 2, Pong = 10;
        const int Continuation = 0, Close = 8, Ping = 9;
        const int Final = 0x80, Masked = 0x80, TwoByteLength = 126, EightByteLength = 127;
        const int ResponseLimitBytes = 16 * 1024;
        /// <summary>A server cuts long messages into pieces of a few KiB, so this only bounds what a faulty one can cost.</summary>
        const int MessageLimitBytes = 256 << 20;
        const string AcceptSuffix = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
        static readonly RandomNumberGenerator Random = RandomNumberGenerator.Create();

        readonly Stream stream;
        readonly Action<byte[]> onPing;
        readonly byte[] received = new byte[16 * 1024];
        readonly Writer message = new Writer();
        int at, end;

        public WebSocketStream(Stream stream, Action<byte[]> onPing)
        {
            this.stream = stream;
            this.onPing = onPing;
        }

        public void Handshake(Uri address, string subprotocols)
        {
            string key = Convert.ToBase64String(RandomBytes(16)), accept;
            using (var sha1 = SHA1.Create()) accept = Convert.ToBase64String(sha1.ComputeHash(Encoding.ASCII.GetBytes(key + AcceptSuffix)));
            byte[] request = Encoding.UTF8.GetBytes(
                $"GET {address.PathAndQuery} HTTP/1.1\r\nHost: {address.Authority}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
                $"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\nSec-WebSocket-Protocol: {subprotocols}\r\n\r\n");
            stream.Write(request, 0, request.Length);

            string[] lines = ReadResponse();
            if (!lines[0].StartsWith("HTTP/1.1 101", StringComparison.Ordinal)) throw new IOException($"the server answered {lines[0]}");
            bool isOffered = Array.Exists(subprotocols.Split(','), offer => offer.Trim() == Header(lines, "Sec-WebSocket-Protocol"));
            if (Header(lines, "Sec-WebSocket-Accept") != accept || !isOffered)
                throw new IOException($"the server does not speak {subprotocols}");
        }

        /// <summary>Waits for a whole message, whose memory is valid until the next call. Returns false if the server has closed.</summary>
        public bool TryRead(out ArraySegment<byte> whole)
        {
            whole = message.Clear().Written;
            for (int expected = Binary; ;)
            {
                // The opcode is taken with the reserved bits, so that any of those makes it unknown.
                int first = ReadByte(), opcode = first & ~Final, length = ReadLength();
                if (opcode == Close) return false;
                if (opcode == Ping || opcode == Pong)
                {
                    var payload = new Writer();
                    ReadInto(payload, length);
                    if (opcode == Ping) onPing(payload.ToArray());
                    continue;
                }
                if (opcode != expected) throw new IOException($"the server sent a WebSocket frame with the opcode {opcode}");
                ReadInto(message, length);
                whole = message.Written;
                if ((first & Final) != 0) return true;
                expected = Continuation;
            }
        }

        public void Write(int opcode, byte[] payload)
        {
            var frame = new Writer().Byte(Final | opcode);
            int length = payload.Length;
            if (length < TwoByteLength) frame.Byte(Masked | length);
            else if (length <= ushort.MaxValue) frame.Byte(Masked | TwoByteLength).Byte(length >> 8).Byte(length);
            else frame.Byte(Masked | EightByteLength).Int32(0).Byte(length >> 24).Byte(length >> 16).Byte(length >> 8).Byte(length);
            byte[] mask = RandomBytes(4);
            frame.Append(new ArraySegment<byte>(mask));
            for (int i = 0; i < length; i++) frame.Byte(payload[i] ^ mask[i % 4]);
            stream.Write(frame.Written.Array, 0, frame.Length);
        }

        string[] ReadResponse()
        {
            var text = new StringBuilder();
            while (text.Length < 4 || text.ToString(text.Length - 4, 4) != "\r\n\r\n")
            {
                if (text.Length > ResponseLimitBytes) throw new IOException("the server's response is too long");
                text.Append((char)ReadByte());
            }
            return text.ToString().Split(new[] { "\r\n" }, StringSplitOptions.None);
        }

        static string Header(string[] lines, string name) =>
            lines.FirstOrDefault(line => line.StartsWith(name + ":", StringComparison.OrdinalIgnoreCase))?.Substring(name.Length + 1).Trim();

        int ReadLength()
        {
            int first = ReadByte();
            if (first >= Masked) throw new IOException("the server sent a masked WebSocket frame");
            if (first < TwoByteLength) return first;
            ulong length = 0;
            for (int left = first == TwoByteLength ? 2 : 8; left > 0; left--) length = length << 8 | ReadByte();
            return (int)Math.Min(length, int.MaxValue);
        }

        void ReadInto(Writer target, int length)
        {
            if (length > MessageLimitBytes - target.Length) throw new IOException("the server's message is too long");
            while (length > 0)
            {
                Fill();
                int count = Math.Min(length, end - at);
                target.Append(new ArraySegment<byte>(received, at, count));
                at += count;
                length -= count;
            }
        }

        byte ReadByte()
        {
            Fill();
            return received[at++];
        }

        void Fill()
        {
            if (at < end) return;
            at = 0;
            end = stream.Read(received, 0, received.Length);
            if (end == 0) throw new EndOfStreamException("the server closed the connection");
        }

        static byte[] RandomBytes(int count)
        {
            var bytes = new byte[count];
            lock (Random) Random.GetBytes(bytes);
            return bytes;
        }
    }
}
