using System.Collections.Generic;
using System.Linq;

namespace ZoneDb
{
    /// <summary>A position in the log of each of some shards, sorted by shard. The client changes it in place.</summary>
    public sealed class Frontier
    {
        readonly List<int> shards = new List<int>();
        readonly List<long> positions = new List<long>();

        internal Frontier() { }

        public int Count => shards.Count;
        public int ShardAt(int index) => shards[index];
        public long PositionAt(int index) => positions[index];

        /// <summary>A shard's position, or null if the frontier lacks that shard.</summary>
        public long? this[int shard]
        {
            get
            {
                int index = shards.BinarySearch(shard);
                return index < 0 ? (long?)null : positions[index];
            }
        }

        /// <summary>A copy that later frames do not change.</summary>
        public Frontier Copy()
        {
            var copy = new Frontier();
            copy.Raise(this);
            return copy;
        }

        public override string ToString() => string.Join(" ", shards.Zip(positions, (shard, position) => $"{shard}:{position}"));

        /// <summary>Sets a position, but never backwards.</summary>
        internal void Raise(int shard, long position)
        {
            int index = shards.BinarySearch(shard);
            if (index < 0)
            {
                shards.Insert(~index, shard);
                positions.Insert(~index, position);
            }
            else if (positions[index] < position) positions[index] = position;
        }

        internal void Raise(Frontier other)
        {
            for (int i = 0; i < other.Count; i++) Raise(other.shards[i], other.positions[i]);
        }

        internal void Become(Frontier other)
        {
            Clear();
            Raise(other);
        }

        internal void Remove(int shard)
        {
            int index = shards.BinarySearch(shard);
            if (index < 0) return;
            shards.RemoveAt(index);
            positions.RemoveAt(index);
        }

        internal void Clear()
        {
            shards.Clear();
            positions.Clear();
        }

        internal void Read(ref Reader reader)
        {
            Clear();
            for (int left = reader.Count(); left > 0; left--) Raise(reader.Int(), reader.Long());
        }

        /// <summary>Reads how far each shard has advanced.</summary>
        internal void Advance(ref Reader reader)
        {
            for (int i = 0; i < Count; i++) positions[i] += reader.Long();
        }

        internal void Write(Writer writer)
        {
            writer.Long(Count);
            for (int i = 0; i < Count; i++) writer.Long(shards[i]).Long(positions[i]);
        }
    }
}
