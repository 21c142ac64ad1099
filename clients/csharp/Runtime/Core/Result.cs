using System.Collections.Generic;
using System.Linq;

namespace ZoneDb
{
    /// <summary>One subscription's rows, by table and then by key.</summary>
    internal sealed class Result
    {
        const int Insert = 0, Update = 1, Remove = 2, Enter = 3, Leave = 4, Event = 5;

        readonly Dictionary<string, Dictionary<long, Row>> tables = new Dictionary<string, Dictionary<long, Row>>();
        /// <summary>How far each shard's changes have got in the section that is being applied.</summary>
        readonly Frontier reached = new Frontier();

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
            reached.Clear();
            while (!reader.IsDone)
            {
                int head = reader.Int(), kind = head & 7, shard = head >> 3;
                if (kind > Event) throw new ViolationException();
                bool isChange = kind != Enter && kind != Leave;
                long position = isChange ? reader.Long() : 0;
                ulong rowId = reader.Unsigned();
                long key = Packing.KeyOf(rowId);
                var table = schema.ShownBy(query, Packing.TableOf(rowId));
                var rows = RowsOf(table.Name);
                Row old;
                bool isHeld = rows.TryGetValue(key, out old);

                if (isChange && (section.IsFresh || !Advance(shard, position, from, frame)))
                    throw new ViolationException($"S1: {table.Name} {key} changed out of order, at {shard}:{position}");
                if (kind == Event)
                {
                    changes.Add(new Change(section.Subscription, null, new Row(table, key, null, ref reader)));
                    continue;
                }
                if (isHeld == (kind == Insert || kind == Enter))
                {
                    string how = isHeld ? "came again while the client held it" : "changed or left while the client lacked it";
                    throw new ViolationException($"S3: {table.Name} {key} {how}");
                }

                var row = kind == Remove || kind == Leave ? null : new Row(table, key, old, ref reader);
                if (row != null) rows[key] = row;
                else rows.Remove(key);
                changes.Add(new Change(section.Subscription, old, row));
            }
        }

        public void Undo(Change change)
        {
            if (change.Old != null) RowsOf(change.Table)[change.Key] = change.Old;
            else RowsOf(change.Table).Remove(change.Key);
        }

        /// <summary>Tells whether a change may come next: after the frame's start, within its end, and in its shard's order.</summary>
        bool Advance(int shard, long position, Frontier from, Frame frame)
        {
            long first = reached[shard] ?? (from[shard] ?? 0) + 1;
            reached.Raise(shard, position);
            return first <= position && position <= (frame.EndIn(shard) ?? -1);
        }
    }
}
