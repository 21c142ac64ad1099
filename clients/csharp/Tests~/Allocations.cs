using System;
using System.Linq;

namespace ZoneDb.Tests
{
    /// <summary>Counts the bytes that the game's thread allocates for a steady stream of frames, from the socket to typed listeners.</summary>
    sealed class Allocations : ITransport, ISocket
    {
        const int Frames = 2000, Heroes = 50;
        static object kept;

        readonly Writer ops = new Writer(), frame = new Writer(), piece = new Writer();
        /// <summary>The heroes below this key have their keys as handles.</summary>
        int named;
        readonly Client client;
        ArraySegment<byte>? next;
        long position = 1, updates, sum;
        readonly TableView<Row> heroes;

        public static void Run()
        {
            Program.Test("frames that change no row, and heartbeats, allocate nothing", () => Check.Equal(0, new Allocations().Measure(0)));
            Program.Test("a steady stream of updates allocates only its rows", () =>
            {
                var test = new Allocations();
                long perRow = test.BytesOfOneRow();
                Check.Equal(perRow * Frames * Heroes, test.Measure(Heroes));
                Check.Equal(2 * Frames * Heroes, test.updates);
                Console.WriteLine($"        A row of two columns takes {perRow} bytes.");
            });
        }

        Allocations()
        {
            // With no limit on silence, a pause of this process cannot cause a reconnect.
            const double Never = double.PositiveInfinity;
            client = new Client(new Options { Servers = new[] { "ws://first" }, Transport = this, GuestStorage = null, SilenceLimit = Never, ConnectLimit = Never });
            client.Update();
            client.Update();
            Deliver(new ArraySegment<byte>(Scenes.Welcome));
            heroes = new TableView<Row>(client.Subscribe("near"), "hero", row => row);
            heroes.Updated += update => updates += update.New["at"].AsPoint().X > update.Old["at"].AsPoint().X ? 1 : 0;
            client.FrameApplied += frontier => sum += frontier[0].Value;
            Deliver(NextFrame(Heroes, true));
            Check.Equal(Heroes, heroes.Count);
        }

        long Measure(int rowsAFrame)
        {
            Stream(rowsAFrame); // This lets the buffers grow, and the compiler run.
            long before = GC.GetAllocatedBytesForCurrentThread();
            Stream(rowsAFrame);
            long allocated = GC.GetAllocatedBytesForCurrentThread() - before;
            Check.Equal(position, client.Frontier[0]);
            return allocated;
        }

        void Stream(int rowsAFrame)
        {
            for (int i = 0; i < Frames; i++)
            {
                var whole = NextFrame(rowsAFrame, false);
                if (i % 2 == 0) Deliver(whole);
                else
                {
                    Deliver(piece.Clear().Byte(9).Bytes(whole.Slice(0, 5)).Bool(false).Written);
                    Deliver(piece.Clear().Byte(9).Bytes(whole.Slice(5)).Bool(true).Written);
                }
                Deliver(piece.Clear().Byte(2).Written);
                client.Update();
                foreach (var hero in heroes) sum += hero["hp"].AsInteger();
            }
        }

        /// <summary>A row is one object of three words, and one array of values. The row's own code plays no part in this figure.</summary>
        long BytesOfOneRow()
        {
            int columns = heroes.First().Table.Columns.Count;
            kept = Tuple.Create(client, 0L, new Value[columns]);
            long before = GC.GetAllocatedBytesForCurrentThread();
            kept = Tuple.Create(client, 0L, new Value[columns]);
            long allocated = GC.GetAllocatedBytesForCurrentThread() - before;
            Check.That(kept != null && allocated > 0, "this runtime counts allocations");
            return allocated;
        }

        /// <summary>A frame in which heroes enter, or move a millimetre east.</summary>
        ArraySegment<byte> NextFrame(int rows, bool isFresh)
        {
            position++;
            ops.Clear();
            for (long key = 0; key < rows; key++)
            {
                if (isFresh) ops.Byte(0x18);
                else if (position % 2 == 1 && key < named)
                {
                    ops.Int32((int)(1 | position % 64 << 1 | key << 7 | 1 << 20));
                    continue;
                }
                else ops.Byte(0x30).Byte((int)key).Byte(0x20 | (int)key >> 8).Byte(0).Long(position);
                ops.Long(key << 9).Byte(1).Byte(7).Int32((int)position).Int32(0);
            }
            if (!isFresh) named = Math.Max(named, rows);
            frame.Clear().Byte(0).Bool(false).Long(1).Long(0).Long(position).Long(0).Long(4).Int32((int)position);
            return frame.Long(1).Long(1).Bool(isFresh).Bytes(ops.Written).Long(0).Written;
        }

        void Deliver(ArraySegment<byte> message)
        {
            next = message;
            client.Update();
        }

        public ISocket Open(string url, string subprotocol) => this;
        public SocketState State => SocketState.Open;
        public Exception Error => null;
        public void Send(byte[] message) { }
        public void Dispose() { }

        public bool TryReceive(out ArraySegment<byte> message)
        {
            bool hasOne = next.HasValue;
            message = next.GetValueOrDefault();
            next = null;
            return hasOne;
        }
    }
}
