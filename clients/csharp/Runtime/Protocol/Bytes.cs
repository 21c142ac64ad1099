// The primitives of the binary protocol, which are postcard's.

using System;
using System.Text;

namespace ZoneDb
{
    /// <summary>A server sent a malformed message, or broke one of the promises of docs/guarantees.md.</summary>
    public sealed class ViolationException : Exception
    {
        internal ViolationException(string message = "a message is malformed") : base(message) { }
    }

    /// <summary>A cursor over part of an array. Reading moves it, so it is passed by reference.</summary>
    internal struct Reader
    {
        readonly byte[] source;
        readonly int end;
        int at;

        public Reader(ArraySegment<byte> bytes)
        {
            source = bytes.Array;
            at = bytes.Offset;
            end = bytes.Offset + bytes.Count;
        }

        public bool IsDone => at == end;
        /// <summary>What has not been read.</summary>
        public ArraySegment<byte> Rest => new ArraySegment<byte>(source, at, end - at);

        /// <summary>The same, which then counts as read.</summary>
        public ArraySegment<byte> TakeRest()
        {
            var rest = Rest;
            at = end;
            return rest;
        }

        public byte Byte() => source[Skip(1)];
        public bool Bool() => Byte() != 0;
        public int Int32() => Byte() | Byte() << 8 | Byte() << 16 | Byte() << 24;
        public double Double() => BitConverter.Int64BitsToDouble((uint)Int32() + ((long)Int32() << 32));

        public ulong Unsigned()
        {
            ulong value = 0;
            for (int shift = 0; shift < 64; shift += 7)
            {
                byte next = Byte();
                value |= (ulong)(next & 127) << shift;
                if (next < 128) return value;
            }
            throw new ViolationException();
        }

        public long Signed()
        {
            ulong zigzag = Unsigned();
            return (long)(zigzag >> 1) ^ -(long)(zigzag & 1);
        }

        public long Long() => (long)AtMost(long.MaxValue);
        public int Int() => (int)AtMost(int.MaxValue);

        /// <summary>The number of one of <paramref name="count"/> alternatives.</summary>
        public int Choice(int count) => (int)AtMost((ulong)count - 1);

        /// <summary>The length of a list. Each item takes a byte, so a false length cannot exhaust the memory.</summary>
        public int Count() => (int)AtMost((ulong)(end - at));

        /// <summary>The result shares the message's memory.</summary>
        public ArraySegment<byte> Bytes()
        {
            int count = Count();
            return new ArraySegment<byte>(source, Skip(count), count);
        }

        public string Text()
        {
            var bytes = Bytes();
            return Encoding.UTF8.GetString(bytes.Array, bytes.Offset, bytes.Count);
        }

        ulong AtMost(ulong limit)
        {
            ulong value = Unsigned();
            if (value > limit) throw new ViolationException();
            return value;
        }

        int Skip(int count)
        {
            if (count > end - at) throw new ViolationException();
            at += count;
            return at - count;
        }
    }

    /// <summary>A growing buffer, which can be cleared and used again.</summary>
    internal sealed class Writer
    {
        /// <summary>A buffer that a snapshot has made larger than this is let go when it is cleared.</summary>
        const int KeptBytes = 4 << 20;
        /// <summary>Throws at half of a surrogate pair, where the usual encoder would put U+FFFD in its place.</summary>
        static readonly Encoding StrictUtf8 = new UTF8Encoding(false, true);

        byte[] buffer = new byte[64];

        public int Length { get; private set; }
        public ArraySegment<byte> Written => new ArraySegment<byte>(buffer, 0, Length);

        public byte[] ToArray() => Written.ToArray();

        public Writer Clear()
        {
            if (buffer.Length > KeptBytes) buffer = new byte[64];
            Length = 0;
            return this;
        }

        public Writer DropLast(int count)
        {
            Length = Math.Max(0, Length - count);
            return this;
        }

        public Writer Byte(int value)
        {
            Reserve(1);
            buffer[Length++] = (byte)value;
            return this;
        }

        public Writer Unsigned(ulong value)
        {
            for (; value >= 128; value >>= 7) Byte((int)(value & 127) | 128);
            return Byte((int)value);
        }

        public Writer Bool(bool value) => Byte(value ? 1 : 0);
        public Writer Long(long value) => Unsigned((ulong)value);
        public Writer Signed(long value) => Long(value << 1 ^ value >> 63);
        public Writer Int32(int value) => Byte(value).Byte(value >> 8).Byte(value >> 16).Byte(value >> 24);
        public Writer Bytes(ArraySegment<byte> bytes) => Long(bytes.Count).Append(bytes);
        public Writer Bytes(byte[] bytes) => Bytes(new ArraySegment<byte>(bytes));
        public Writer Text(string text) => Bytes(StrictUtf8.GetBytes(text));

        public Writer Double(double value)
        {
            long bits = BitConverter.DoubleToInt64Bits(value);
            return Int32((int)bits).Int32((int)(bits >> 32));
        }

        /// <summary>Writes the bytes without their length.</summary>
        public Writer Append(ArraySegment<byte> bytes)
        {
            Reserve(bytes.Count);
            Buffer.BlockCopy(bytes.Array, bytes.Offset, buffer, Length, bytes.Count);
            Length += bytes.Count;
            return this;
        }

        void Reserve(int count)
        {
            if (count > buffer.Length - Length) Array.Resize(ref buffer, Math.Max(Length + count, 2 * buffer.Length));
        }
    }
}
