using System;
using System.Linq;

namespace ZoneDb
{
    /// <summary>One version of a row. A change makes a new object, so a row that has been handed out never changes.</summary>
    public sealed class Row
    {
        /// <summary>The row's table, with the columns that its query shows.</summary>
        public readonly Table Table;
        public readonly long Key;
        /// <summary>In the order of the table's columns.</summary>
        readonly Value[] cells;

        /// <summary>Lays packed cells over the row as it was before, or over the defaults if it is new.</summary>
        internal Row(Table table, long key, Row before, ref Reader reader) : this(table, key, before)
        {
            ReadCells(ref reader);
        }

        /// <summary>A copy, which may be changed until it is handed out.</summary>
        internal Row(Table table, long key, Row before)
        {
            Table = table;
            Key = key;
            cells = new Value[table.Columns.Count];
            if (before != null && before.Table == table) before.cells.CopyTo(cells, 0);
            else
                for (int i = 0; i < cells.Length; i++)
                    cells[i] = before == null ? table.Columns[i].Default : before[table.Columns[i].Name];
        }

        /// <summary>Moves its position by so many millimetres.</summary>
        internal void Move(int x, int y)
        {
            int index = Table.IndexOf(0);
            if (index < 0 || (cells[index].Kind != ValueKind.Point && cells[index].Kind != ValueKind.InRoom)) throw new ViolationException();
            cells[index] = cells[index].Moved(x, y);
        }

        internal void ReadCells(ref Reader reader)
        {
            int id = 0;
            for (ulong present = reader.Unsigned(); present != 0; present >>= 1, id++)
            {
                if ((present & 1) == 0) continue;
                int index = Table.IndexOf(id);
                var value = Packing.ReadValue(ref reader, index < 0 ? null : Table.Columns[index].Type);
                if (index >= 0) cells[index] = value;
            }
        }

        /// <summary>A column's value, which is missing if the query does not show that column.</summary>
        public Value this[string column]
        {
            get
            {
                int index = Table.IndexOf(column);
                return index < 0 ? default(Value) : cells[index];
            }
        }

        /// <summary>For bindings: a column's value. It throws if the query does not show that column, which would otherwise seem null.</summary>
        public Value Declared(string column)
        {
            int index = Table.IndexOf(column);
            if (index < 0) throw new InvalidCastException($"the query no longer shows `{Table.Name}.{column}`, so generate the bindings again");
            return cells[index];
        }

        public override string ToString() =>
            $"{Table.Name} {Key} {{ {string.Join(", ", Table.Columns.Zip(cells, (column, cell) => $"{column.Name}: {cell}"))} }}";
    }

    /// <summary>A row that came into a result, changed in it, or left it.</summary>
    public readonly struct Change
    {
        internal readonly int Subscription;
        /// <summary>This is null if the row has just come.</summary>
        public readonly Row Old;
        /// <summary>This is null if the row has left.</summary>
        public readonly Row New;

        internal Change(int subscription, Row old, Row @new)
        {
            Subscription = subscription;
            Old = old;
            New = @new;
        }

        internal bool IsEvent => New != null && New.Table.IsEvent;
        public string Table => (New ?? Old).Table.Name;
        public long Key => (New ?? Old).Key;
    }
}
