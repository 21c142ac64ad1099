using System.Collections.Generic;
using System.Linq;

namespace ZoneDb
{
    /// <summary>One subscription's rows, by table and then by key.</summary>
    internal sealed class Result
    {
        /// <summary>The first bytes of ops. Those of short updates are no multiples of eight.</summary>
        const int Insert = 0x00, Remove = 0x10, Enter = 0x18, Leave = 0x20, Event = 0x28, NamingUpdate = 0x30, Skip = 0x38;
        const int PositionBits = 6, HandleBits = 13, HandleMask = (1 << HandleBits) - 1;
        static readonly int[] UnitMillimetres = { 0, 1, 10, 100, 1000, 0, 0, 0 };

        /// <summary>What a handle stands for.</summary>
        sealed class Name
        {
            public Dictionary<long, Row> Rows;
            public long Key;
            public int Table, Shard, UnitMillimetres;
        }

        readonly Dictionary<int, Name> names = new Dictionary<int, Name>();
        readonly Dictionary<string, Dictionary<long, Row>> tables = new Dictionary<string, Dictionary<long, Row>>();
        /// <summary>How far each shard's changes have got in the section that is being applied.</summary>
        readonly Frontier reached = new Frontier();

        /// <summary>Its query, as the game defined it at the snapshot.</summary>
        public Signature Query;

        public Result() { }

        public Result(IEnumerable<Row> rows)
        {
            foreach (var row in rows) RowsOf(row.Table.Name)[row.Key] = row;
        }

        public IEnumerable<Row> AllRows => tables.Values.SelectMany(rows => rows.Values);

        public Dictionary<long, Row> RowsOf(string table)
        {
            Dictionary<long, Row> rows;
            if (!tables.TryGetValue(table, out rows)) tables[table] = rows = new Dictionary<long, Row>();
            return rows;
        }

        /// <summary>Applies a section, and checks each op against the stream's promises. Each change is noted before the next can fail.</summary>
        public void Apply(Section section, Frontier from, Frame frame, Schema schema, Signature query, List<Change> changes)
        {
            var reader = new Reader(section.Ops);
            var context = new Context { Section = section, From = from, Frame = frame, Schema = schema, Query = query };
            reached.Clear();
            while (!reader.IsDone)
            {
                int first = reader.Byte();
                if (first % 8 == 0 && first != Skip) changes.Add(ApplyFull(first, ref reader, ref context));
                else if (first != Skip) changes.Add(ApplyShort(0, first, ref reader, ref context));
                else changes.Add(ApplyShort(reader.Long(), reader.Byte(), ref reader, ref context));
            }
        }

        struct Context
        {
            public Section Section;
            public Frontier From;
            public Frame Frame;
            public Schema Schema;
            public Signature Query;
        }

        Change ApplyFull(int kind, ref Reader reader, ref Context context)
        {
            if (kind > NamingUpdate) throw new ViolationException();
            int word = kind == NamingUpdate ? reader.Byte() | reader.Byte() << 8 : 0;
            bool isChange = kind != Enter && kind != Leave;
            int shard = isChange ? reader.Int() : 0;
            long position = isChange ? reader.Long() : 0;
            ulong rowId = reader.Unsigned();
            long key = Packing.KeyOf(rowId);
            var table = context.Schema.ShownBy(context.Query, Packing.TableOf(rowId));
            var rows = RowsOf(table.Name);

            if (isChange) Advance(table, key, shard, Least(shard, context.From), position, ref context);
            if (kind == Event) return new Change(context.Section.Subscription, null, new Row(table, key, null, ref reader));
            var old = Find(rows, table, key, kind != Insert && kind != Enter);
            var row = kind == Remove || kind == Leave ? null : new Row(table, key, old, ref reader);
            if (row != null) rows[key] = row;
            else rows.Remove(key);
            if (kind == NamingUpdate)
            {
                Name name;
                if (!names.TryGetValue(word & HandleMask, out name)) names[word & HandleMask] = name = new Name();
                name.Rows = rows;
                name.Key = key;
                name.Table = Packing.TableOf(rowId);
                name.Shard = shard;
                name.UnitMillimetres = UnitMillimetres[word >> HandleBits];
            }
            return new Change(context.Section.Subscription, old, row);
        }

        Change ApplyShort(long skipped, int first, ref Reader reader, ref Context context)
        {
            if (first % 8 == 0 || (first & 0x13) == 0x10) throw new ViolationException();
            int tagBits = (first & 1) != 0 ? 1 : (first & 2) != 0 ? 3 : 5;
            int stepBits = tagBits == 1 ? 6 : tagBits == 3 ? ((first & 4) == 0 ? 9 : 13) : ((first & 8) == 0 ? 0 : 12);
            int stepsStart = tagBits + PositionBits + HandleBits;
            long word = first;
            for (int bits = 8; bits < stepsStart + 2 * stepBits; bits += 8) word |= (long)reader.Byte() << bits;

            Name name;
            if (!names.TryGetValue((int)(word >> tagBits + PositionBits) & HandleMask, out name))
                throw new ViolationException("S3: a change has a handle that stands for no row of the result");
            var table = context.Schema.ShownBy(context.Query, name.Table);
            long least = Least(name.Shard, context.From), ahead = (word >> tagBits) - least & (1 << PositionBits) - 1;
            Advance(table, name.Key, name.Shard, least, least + ahead + (skipped << PositionBits), ref context);

            var old = Find(name.Rows, table, name.Key, true);
            var row = new Row(table, name.Key, old);
            if (stepBits > 0)
            {
                if (name.UnitMillimetres == 0) throw new ViolationException();
                int x = SignedBits(word, stepsStart, stepBits), y = SignedBits(word, stepsStart + stepBits, stepBits);
                row.Move(x * name.UnitMillimetres, y * name.UnitMillimetres);
            }
            if (tagBits == 5) row.ReadCells(ref reader);
            name.Rows[name.Key] = row;
            return new Change(context.Section.Subscription, old, row);
        }

        static int SignedBits(long word, int start, int count) => (int)(word << 64 - start - count >> 64 - count);

        static Row Find(Dictionary<long, Row> rows, Table table, long key, bool mustBeHeld)
        {
            Row old;
            if (rows.TryGetValue(key, out old) == mustBeHeld) return old;
            string how = mustBeHeld ? "changed or left while the client lacked it" : "came again while the client held it";
            throw new ViolationException($"S3: {table.Name} {key} {how}");
        }

        public void Undo(Change change)
        {
            if (change.Old != null) RowsOf(change.Table)[change.Key] = change.Old;
            else RowsOf(change.Table).Remove(change.Key);
        }

        /// <summary>The least position that the next change of a shard may have.</summary>
        long Least(int shard, Frontier from) => reached[shard] ?? (from[shard] ?? 0) + 1;

        /// <summary>Checks that a change comes in its shard's order, and within the frame's end.</summary>
        void Advance(Table table, long key, int shard, long least, long position, ref Context context)
        {
            reached.Raise(shard, position);
            if (context.Section.IsFresh || position < least || position > (context.Frame.EndIn(shard) ?? -1))
                throw new ViolationException($"S1: {table.Name} {key} changed out of order, at {shard}:{position}");
        }
    }
}
