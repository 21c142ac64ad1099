// What a game declares, as far as a client needs it: names, types, and the columns that each query shows.

using System;
using System.Collections.Generic;
using System.Linq;

namespace ZoneDb
{
    /// <summary>The types of columns and parameters, in the order of their numbers in the protocol.</summary>
    public enum TypeKind { Bool, Integer, Float, Text, Bytes, Key, Point, Place, List }

    /// <summary>The type of a column or parameter.</summary>
    public sealed class FieldType
    {
        public readonly TypeKind Kind;
        /// <summary>The range of an integer or a key, with both ends.</summary>
        public readonly long Min, Max = (1L << 53) - 1;
        /// <summary>The type of a list's items.</summary>
        public readonly FieldType Item;

        internal FieldType(ref Reader reader, bool isNested = false)
        {
            Kind = (TypeKind)reader.Choice(isNested ? 8 : 9);
            if (Kind == TypeKind.List) Item = new FieldType(ref reader, true);
            if (Kind == TypeKind.Integer)
            {
                Min = reader.Signed();
                Max = reader.Signed();
            }
            if (Kind != TypeKind.Place) return;
            reader.Bool(); // Whether it may be a position.
            if (reader.Bool()) reader.Byte(); // The table of its owner.
        }

        public override string ToString() =>
            Kind == TypeKind.Integer ? $"Integer {Min} to {Max}" : Kind == TypeKind.List ? $"{Item}[]" : Kind.ToString();
    }

    /// <summary>A column or a parameter.</summary>
    public sealed class Field
    {
        internal readonly int Id;
        public readonly string Name;
        public readonly FieldType Type;
        /// <summary>Whether it may be null.</summary>
        public readonly bool IsOptional;
        /// <summary>What it stands for when it is left out. This is missing if it may not be left out.</summary>
        public readonly Value Default;

        Field(ref Reader reader)
        {
            Id = reader.Byte();
            Name = reader.Text();
            Type = new FieldType(ref reader);
            IsOptional = reader.Bool();
            Default = reader.Bool() ? Packing.Unpack(reader.Bytes()) : IsOptional ? Value.Null : default(Value);
        }

        internal static Field[] ReadAll(ref Reader reader)
        {
            var fields = new Field[reader.Count()];
            for (int i = 0; i < fields.Length; i++) fields[i] = new Field(ref reader);
            return fields;
        }

        public override string ToString() => $"{Name}{(Default.Kind == ValueKind.Missing ? "" : "?")}: {Type}";
    }

    /// <summary>A table, or those of its columns that one query shows.</summary>
    public sealed class Table
    {
        internal readonly int Id;
        public readonly string Name, KeyName;
        public readonly IReadOnlyList<Field> Columns;
        readonly Dictionary<string, int> indexByName = new Dictionary<string, int>();
        readonly int[] indexById = Enumerable.Repeat(-1, 256).ToArray();

        internal Table(int id, string name, string keyName, Field[] columns)
        {
            Id = id;
            Name = name;
            KeyName = keyName;
            Columns = columns;
            for (int i = 0; i < columns.Length; i++) indexByName[columns[i].Name] = indexById[columns[i].Id] = i;
        }

        // Both give a place in Columns, or -1.
        internal int IndexOf(int id) => indexById[id];
        internal int IndexOf(string name)
        {
            int index;
            return indexByName.TryGetValue(name, out index) ? index : -1;
        }

        internal Table Showing(ulong columns) =>
            new Table(Id, Name, KeyName, Columns.Where(column => Packing.Has(columns, column.Id)).ToArray());
    }

    /// <summary>A call or a query.</summary>
    public sealed class Signature
    {
        public readonly string Name;
        public readonly IReadOnlyList<Field> Parameters;
        /// <summary>The table of the row that a call is addressed to.</summary>
        internal int Table;
        /// <summary>The id of the parameter that holds that row's key. Without one, the key is the caller's.</summary>
        internal int? KeyParameter;
        /// <summary>Each table that a query reads, with only the columns that it shows.</summary>
        internal readonly List<Table> Shown = new List<Table>();

        internal Signature(ref Reader reader)
        {
            Name = reader.Text();
            Parameters = Field.ReadAll(ref reader);
        }
    }

    /// <summary>The tables, calls and queries of one version of a game.</summary>
    public sealed class Schema
    {
        readonly List<Table> tables = new List<Table>();
        readonly List<Signature> calls = new List<Signature>(), queries = new List<Signature>();

        public IReadOnlyList<Table> Tables => tables;
        public IReadOnlyList<Signature> Calls => calls;
        public IReadOnlyList<Signature> Queries => queries;

        internal Schema(ref Reader reader)
        {
            for (int left = reader.Count(); left > 0; left--)
            {
                tables.Add(new Table(reader.Byte(), reader.Text(), reader.Text(), Field.ReadAll(ref reader)));
                reader.Bytes(); // Its indexes.
            }
            for (int left = reader.Count(); left > 0; left--)
            {
                var call = new Signature(ref reader);
                call.Table = reader.Byte();
                if (reader.Bool()) call.KeyParameter = reader.Byte();
                calls.Add(call);
            }
            for (int left = reader.Count(); left > 0; left--)
            {
                var query = new Signature(ref reader);
                for (int selects = reader.Count(); selects > 0; selects--)
                {
                    for (int sources = reader.Count(); sources > 0; sources--)
                        query.Shown.Add(TableAt(reader.Byte()).Showing(reader.Unsigned()));
                    SkipConditions(ref reader);
                }
                queries.Add(query);
            }
            const int Presence = 1, Extended = 2;
            int trailer = reader.Choice(3);
            if (trailer == Presence || (trailer == Extended && reader.Bool())) reader.Byte(); // The table of the connect hooks.
            for (int left = trailer == Extended ? reader.Count() : 0; left > 0; left--) Extend(new Reader(reader.Bytes()));
        }

        /// <summary>Applies one of the schema's extensions, or skips it if this client has no use for it.</summary>
        void Extend(Reader reader)
        {
            switch (reader.Unsigned())
            {
                default: break;
            }
        }

        internal Signature Query(string name) => Find(queries, name);

        /// <summary>A hidden column must not seem to have its default, so a query's own view of a table comes first.</summary>
        internal Table ShownBy(Signature query, int id)
        {
            for (int i = 0; query != null && i < query.Shown.Count; i++)
                if (query.Shown[i].Id == id) return query.Shown[i];
            return TableAt(id);
        }

        /// <summary>Names the row that a call is addressed to, or gives null if this schema cannot tell.</summary>
        internal long? RowOfCall(long caller, string name, byte[] arguments)
        {
            var call = Find(calls, name);
            if (call == null) return null;
            Value key = caller;
            if (call.KeyParameter.HasValue) key = ArgumentOf(call, call.KeyParameter.Value, arguments);
            return key.Kind == ValueKind.Integer ? key.AsInteger() * 256 + call.Table : (long?)null;
        }

        static Value ArgumentOf(Signature call, int id, byte[] arguments)
        {
            var reader = new Reader(new ArraySegment<byte>(arguments));
            ulong present = reader.Unsigned();
            if (!Packing.Has(present, id)) return call.Parameters.Where(each => each.Id == id).Select(each => each.Default).FirstOrDefault();
            for (int earlier = 0; earlier < id; earlier++)
                if (Packing.Has(present, earlier)) Packing.ReadValue(ref reader);
            return Packing.ReadValue(ref reader);
        }

        static Signature Find(List<Signature> signatures, string name)
        {
            foreach (var signature in signatures)
                if (signature.Name == name) return signature;
            return null;
        }

        Table TableAt(int id)
        {
            if (id >= tables.Count) throw new ViolationException();
            return tables[id];
        }

        /// <summary>Reads past the parts of a select that only a gateway evaluates.</summary>
        static void SkipConditions(ref Reader reader)
        {
            const int Within = 0, Rect = 1, OwnedBy = 3;
            if (reader.Bool()) SkipOperand(ref reader);
            int scope = reader.Choice(4);
            bool namesTable = scope == OwnedBy || (scope == Within && reader.Choice(2) == 1);
            if (namesTable) reader.Byte();
            SkipOperand(ref reader);
            if (scope == Within || scope == Rect) SkipOperand(ref reader);
            if (scope == Within && reader.Bool()) SkipOperand(ref reader);
            for (int filters = reader.Count(); filters > 0; filters--)
            {
                reader.Bytes(); // The column's name.
                reader.Unsigned(); // The comparison.
                SkipOperand(ref reader);
            }
        }

        static void SkipOperand(ref Reader reader)
        {
            const int Constant = 0, Parameter = 1;
            int kind = reader.Choice(3);
            if (kind == Constant) reader.Bytes();
            if (kind == Parameter) reader.Byte();
        }
    }
}
