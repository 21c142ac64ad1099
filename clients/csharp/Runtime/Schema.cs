// What a game declares, as far as a client needs it: names, types, and the columns that each query shows.

using System;
using System.Collections.Generic;
using System.Linq;

namespace ZoneDb
{
    /// <summary>The types of columns and parameters, in the order of their numbers in the protocol.</summary>
    public enum TypeKind { Bool, Integer, Float, Text, Bytes, Key, Point, Place, List, Struct, Enum }

    /// <summary>The type of a column or parameter.</summary>
    public sealed class FieldType
    {
        public readonly TypeKind Kind;
        /// <summary>The range of an integer or a key, with both ends.</summary>
        public readonly long Min, Max = (1L << 53) - 1;
        /// <summary>The type of a list's items.</summary>
        public readonly FieldType Item;
        /// <summary>The fields of a struct.</summary>
        public readonly Record Struct;
        /// <summary>The variants of an enum.</summary>
        public readonly IReadOnlyList<Record> Variants;
        /// <summary>Whether it is an enum in which no variant has fields. A value is then the text of a variant's name.</summary>
        public readonly bool IsPlainEnum;
        /// <summary>For a place that has owners of several tables: their names by their ids.</summary>
        internal Dictionary<int, string> OwnerTables;
        /// <summary>For a place that can be in rooms: the names of their tables by their ids.</summary>
        internal Dictionary<int, string> RoomTables;

        internal FieldType(ref Reader reader, bool isWide, int depth)
        {
            if (depth > Packing.DepthLimit) throw new ViolationException();
            Kind = (TypeKind)reader.Choice(11);
            if (Kind == TypeKind.List) Item = new FieldType(ref reader, isWide, depth + 1);
            if (Kind == TypeKind.Struct) Struct = new Record(null, reader.Text(), Field.ReadAll(ref reader, isWide, depth + 1));
            if (Kind == TypeKind.Enum)
            {
                reader.Bytes(); // Its name.
                var variants = new Record[reader.Count()];
                for (int i = 0; i < variants.Length; i++)
                    variants[i] = new Record(reader.Int(), reader.Text(), Field.ReadAll(ref reader, isWide, depth + 1));
                Variants = variants;
                IsPlainEnum = variants.All(variant => variant.Fields.Count == 0);
            }
            if (Kind == TypeKind.Integer)
            {
                Min = reader.Signed();
                Max = reader.Signed();
            }
            if (Kind != TypeKind.Place) return;
            reader.Bool(); // Whether it may be a position.
            if (reader.Bool()) Schema.TableId(ref reader, isWide); // The table of its owner.
        }

        public override string ToString()
        {
            switch (Kind)
            {
                case TypeKind.Integer: return $"Integer {Min} to {Max}";
                case TypeKind.List: return $"{Item}[]";
                case TypeKind.Struct: return $"{{ {string.Join(", ", Struct.Fields)} }}";
                case TypeKind.Enum: return $"({string.Join(" | ", Variants.Select(variant => variant.Name))})";
                default: return Kind.ToString();
            }
        }
    }

    /// <summary>A struct, or one variant of an enum.</summary>
    public sealed class Record
    {
        /// <summary>The member of an enum's value that holds the name of its variant.</summary>
        public const string Tag = "kind";

        public readonly string Name;
        public readonly IReadOnlyList<Field> Fields;
        /// <summary>This is null for a struct.</summary>
        internal readonly int? VariantId;
        /// <summary>The fields' names, and then the tag if this is a variant. All its values share the array.</summary>
        internal readonly string[] Members;

        internal Record(int? variantId, string name, Field[] fields)
        {
            VariantId = variantId;
            Name = name;
            Fields = fields;
            Members = fields.Select(field => field.Name).Concat(Enumerable.Repeat(Tag, variantId.HasValue ? 1 : 0)).ToArray();
        }
    }

    /// <summary>A column, a parameter, or a field of a struct or variant.</summary>
    public sealed class Field
    {
        internal readonly int Id;
        public readonly string Name;
        public readonly FieldType Type;
        /// <summary>Whether it may be null.</summary>
        public readonly bool IsOptional;
        /// <summary>What it stands for when it is left out. This is missing if it may not be left out.</summary>
        public readonly Value Default;

        Field(ref Reader reader, bool isWide, int depth)
        {
            Id = reader.Byte();
            Name = reader.Text();
            Type = new FieldType(ref reader, isWide, depth);
            IsOptional = reader.Bool();
            Default = reader.Bool() ? Packing.Unpack(reader.Bytes(), Type) : IsOptional ? Value.Null : default(Value);
        }

        internal static Field[] ReadAll(ref Reader reader, bool isWide, int depth = 0)
        {
            var fields = new Field[reader.Count()];
            for (int i = 0; i < fields.Length; i++) fields[i] = new Field(ref reader, isWide, depth);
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
        /// <summary>The order that the query gives its rows.</summary>
        internal Order Order = Order.ByKey;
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

        /// <summary>Whether this declares an event, which has no key and no rows.</summary>
        public bool IsEvent => KeyName == "";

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

        internal Signature(ref Reader reader, bool isWide)
        {
            Name = reader.Text();
            Parameters = Field.ReadAll(ref reader, isWide);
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
            const int Presence = 1, Extended = 2, Wide = 3;
            ReadDeclarations(ref reader, false);
            int trailer = reader.Choice(4);
            if (trailer == Wide) ReadDeclarations(ref reader, true);
            if (trailer == Presence || (trailer >= Extended && reader.Bool())) TableId(ref reader, trailer == Wide); // Of the connect hooks.
            for (int left = trailer >= Extended ? reader.Count() : 0; left > 0; left--) Extend(new Reader(reader.Bytes()));
        }

        /// <summary>A table's id takes one byte, unless the game has over 256 tables.</summary>
        internal static int TableId(ref Reader reader, bool isWide) => isWide ? reader.Int() : reader.Byte();

        void ReadDeclarations(ref Reader reader, bool isWide)
        {
            for (int left = reader.Count(); left > 0; left--)
            {
                tables.Add(new Table(TableId(ref reader, isWide), reader.Text(), reader.Text(), Field.ReadAll(ref reader, isWide)));
                reader.Bytes(); // Its indexes.
            }
            for (int left = reader.Count(); left > 0; left--)
            {
                var call = new Signature(ref reader, isWide);
                call.Table = TableId(ref reader, isWide);
                if (reader.Bool()) call.KeyParameter = reader.Byte();
                calls.Add(call);
            }
            for (int left = reader.Count(); left > 0; left--)
            {
                var query = new Signature(ref reader, isWide);
                for (int selects = reader.Count(); selects > 0; selects--)
                {
                    int first = query.Shown.Count;
                    for (int sources = reader.Count(); sources > 0; sources--)
                        query.Shown.Add(TableAt(TableId(ref reader, isWide)).Showing(reader.Unsigned()));
                    var order = ReadConditions(ref reader, isWide);
                    foreach (var table in query.Shown.Skip(first)) table.Order = order;
                }
                queries.Add(query);
            }
        }

        /// <summary>Applies one of the schema's extensions, or skips it if this client has no use for it.</summary>
        void Extend(Reader reader)
        {
            const ulong Rooms = 8, Owners = 9;
            ulong choice = reader.Unsigned();
            if (choice == Owners) ReadPlace(ref reader).OwnerTables = ReadNames(ref reader);
            if (choice != Rooms) return;
            for (int left = 3 * reader.Count(); left > 0; left--) reader.Unsigned(); // Each room's table, width and height.
            for (int left = reader.Count(); left > 0; left--)
            {
                ReadPlace(ref reader).RoomTables = ReadNames(ref reader);
                reader.Bool();
            }
        }

        /// <summary>Reads a table's id, and gives the type of its place, which the queries' views of the table share.</summary>
        FieldType ReadPlace(ref Reader reader)
        {
            var place = TableAt(reader.Int()).Columns.FirstOrDefault()?.Type;
            if (place?.Kind != TypeKind.Place) throw new ViolationException();
            return place;
        }

        /// <summary>Reads a list of tables, and gives their names by their ids.</summary>
        Dictionary<int, string> ReadNames(ref Reader reader)
        {
            var names = new Dictionary<int, string>();
            for (int left = reader.Count(); left > 0; left--)
            {
                var table = TableAt(reader.Int());
                names[table.Id] = table.Name;
            }
            return names;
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
            return key.Kind == ValueKind.Integer ? key.AsInteger() * 1024 + call.Table : (long?)null;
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

        /// <summary>Reads past the parts of a select that only a gateway evaluates, and returns its order.</summary>
        static Order ReadConditions(ref Reader reader, bool isWide)
        {
            const int Within = 0, Rect = 1, OwnedBy = 3, Ordered = 4;
            if (reader.Bool()) SkipOperand(ref reader, isWide);
            int scope = reader.Choice(5);
            bool isOrdered = scope == Ordered;
            if (isOrdered) scope = reader.Choice(4);
            bool namesTable = scope == OwnedBy || (scope == Within && reader.Choice(2) == 1);
            if (namesTable) TableId(ref reader, isWide);
            SkipOperand(ref reader, isWide);
            if (scope == Within || scope == Rect) SkipOperand(ref reader, isWide);
            if (scope == Within && reader.Bool()) SkipOperand(ref reader, isWide);
            var order = isOrdered ? new Order(reader.Text(), reader.Bool()) : Order.ByKey;
            if (isOrdered && reader.Bool()) SkipOperand(ref reader, isWide); // The limit.
            for (int filters = reader.Count(); filters > 0; filters--)
            {
                reader.Bytes(); // The column's name.
                reader.Unsigned(); // The comparison.
                SkipOperand(ref reader, isWide);
            }
            return order;
        }

        static void SkipOperand(ref Reader reader, bool isWide)
        {
            const int Constant = 0, Parameter = 1, Column = 3;
            // A column is its table, the operand that gives its row's key, and its id.
            int kind, columns = 0;
            for (; (kind = reader.Choice(4)) == Column; columns++) TableId(ref reader, isWide);
            if (kind == Constant) reader.Bytes();
            if (kind == Parameter) reader.Byte();
            for (; columns > 0; columns--) reader.Byte();
        }
    }
}
