using System;
using System.Collections.Generic;
using System.Text;

namespace ZoneDb
{
    /// <summary>A query's <c>.orderBy()</c>. It compares rows as a gateway does: by one column with nulls last, and then by ascending key.</summary>
    internal sealed class Order : IComparer<Row>
    {
        /// <summary>The order of a query that declares none.</summary>
        public static readonly Order ByKey = new Order("", false);

        readonly string column;
        readonly int sign;

        public Order(string column, bool isDescending)
        {
            this.column = column;
            sign = isDescending ? -1 : 1;
        }

        /// <summary>Copies one table's rows into a list, in the order of the query that showed them.</summary>
        public static List<Row> Sort(IEnumerable<Row> rows)
        {
            var sorted = new List<Row>(rows);
            if (sorted.Count > 0) sorted.Sort(sorted[0].Table.Order);
            return sorted;
        }

        public int Compare(Row one, Row other)
        {
            Value a = ValueOf(one), b = ValueOf(other);
            int order = a.IsNull || b.IsNull ? a.IsNull.CompareTo(b.IsNull)
                : a.Kind == ValueKind.Text ? sign * CompareText(a.AsText(), b.AsText())
                : sign * a.AsFloat().CompareTo(b.AsFloat());
            return order != 0 ? order : one.Key.CompareTo(other.Key);
        }

        Value ValueOf(Row row) => column == row.Table.KeyName ? (Value)row.Key : row[column];

        static int CompareText(string one, string other)
        {
            byte[] a = Encoding.UTF8.GetBytes(one), b = Encoding.UTF8.GetBytes(other);
            for (int i = 0; i < a.Length && i < b.Length; i++)
                if (a[i] != b[i]) return a[i] - b[i];
            return a.Length - b.Length;
        }
    }
}
