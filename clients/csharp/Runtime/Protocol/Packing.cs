// The packed form of values: a tag byte, and what that tag calls for.

using System;
using System.Collections.Generic;
using System.Linq;
using System.Text;

namespace ZoneDb
{
    internal static class Packing
    {
        public const int Null = 0, False = 1, True = 2, Integer = 3, Float = 4, Text = 5, Bytes = 6, Point = 7, Owner = 8, List = 9, Struct = 10, Variant = 11;
        /// <summary>How many lists, structs and enums may lie within one another.</summary>
        public const int DepthLimit = 8;
        /// <summary>A number that only servers use, and then the value.</summary>
        const int Marked = 12;
        const int InRoom = 13;
        /// <summary>This tag and those above it are themselves the numbers 0 to 127.</summary>
        const int Small = 128;
        const int CoordinateLimitMillimetres = 1000000000;
        const int ArgumentsLimitBytes = 64 * 1024;
        /// <summary>Stands for a variant that is newer than the schema, until the snapshot that follows the new schema.</summary>
        static readonly Record Unknown = new Record(-1, "", new Field[0]);

        public static Value Unpack(ArraySegment<byte> bytes, FieldType type = null)
        {
            var reader = new Reader(bytes);
            return ReadValue(ref reader, type);
        }

        /// <summary>The type names the fields of a struct and the variant of an enum. What it does not name is passed over.</summary>
        public static Value ReadValue(ref Reader reader, FieldType type = null, int depth = 0)
        {
            int tag = reader.Byte();
            if (tag == Marked)
            {
                reader.Unsigned();
                tag = reader.Byte();
            }
            if (tag >= Small) return (long)(tag - Small);
            switch (tag)
            {
                case Null: return Value.Null;
                case False: return false;
                case True: return true;
                case Integer: return reader.Signed();
                case Float: return reader.Double();
                case Text: return reader.Text();
                case Bytes: return reader.Bytes().ToArray();
                case Point: return Value.AtMillimetres(reader.Int32(), reader.Int32());
                case Owner: return ReadOwner(reader.Unsigned(), type);
                case InRoom: return ReadInRoom(ref reader, type);
            }
            if (tag > Variant || depth == DepthLimit) throw new ViolationException();
            if (tag == Struct) return ReadMembers(ref reader, type?.Struct ?? Unknown, depth + 1);
            if (tag == Variant) return ReadVariant(ref reader, type, depth + 1);
            var items = new Value[reader.Count()];
            for (int i = 0; i < items.Length; i++) items[i] = ReadValue(ref reader, type?.Item, depth + 1);
            return new Value(ValueKind.List, 0, items);
        }

        static Value ReadOwner(ulong rowId, FieldType type)
        {
            string table = null;
            type?.OwnerTables?.TryGetValue(TableOf(rowId), out table);
            return new Value(ValueKind.Owner, KeyOf(rowId), table);
        }

        static Value ReadInRoom(ref Reader reader, FieldType type)
        {
            ulong rowId = reader.Unsigned();
            string table = null;
            type?.RoomTables?.TryGetValue(TableOf(rowId), out table);
            return Value.AtMillimetres(reader.Int32(), reader.Int32(), new RoomName { Key = KeyOf(rowId), Table = table ?? "" });
        }

        static Value ReadVariant(ref Reader reader, FieldType type, int depth)
        {
            int id = reader.Int();
            var variant = Unknown;
            for (int i = 0; type?.Variants != null && i < type.Variants.Count; i++)
                if (type.Variants[i].VariantId == id) variant = type.Variants[i];
            if (type == null || !type.IsPlainEnum) return ReadMembers(ref reader, variant, depth);
            for (ulong present = reader.Unsigned(); present != 0; present &= present - 1) ReadValue(ref reader, null, depth);
            return variant.Name;
        }

        static Value ReadMembers(ref Reader reader, Record record, int depth)
        {
            var fields = record.Fields;
            var values = new Value[record.Members.Length];
            for (int i = 0; i < fields.Count; i++) values[i] = fields[i].Default;
            if (record.VariantId.HasValue) values[fields.Count] = record.Name;
            int id = 0, index = 0;
            for (ulong present = reader.Unsigned(); present != 0; present >>= 1, id++)
            {
                if ((present & 1) == 0) continue;
                while (index < fields.Count && fields[index].Id < id) index++;
                bool isKnown = index < fields.Count && fields[index].Id == id;
                var value = ReadValue(ref reader, isKnown ? fields[index].Type : null, depth);
                if (isKnown) values[index] = value;
            }
            return Value.Of(record.Members, values);
        }

        public static int TableOf(ulong rowId) => (int)((rowId & 255) | (rowId >> 61 & 3) << 8);
        public static long KeyOf(ulong rowId) => (long)((rowId >> 9 & (1UL << 52) - 1) + ((rowId >> 8 & 1) << 52));

        /// <summary>Whether a set of columns or parameters has the one with this id.</summary>
        public static bool Has(ulong set, int id) => id < 64 && (set >> id & 1) != 0;

        /// <summary>Throws a refusal that says what is wrong, so that a mistake never reaches the network.</summary>
        public static byte[] Pack(IReadOnlyList<Signature> declared, string name, Arguments given)
        {
            var signature = declared.FirstOrDefault(each => each.Name == name);
            if (signature == null)
            {
                string names = string.Join(", ", declared.Select(each => each.Name));
                throw new Refusal(ErrorCode.UnknownName, $"the game has no `{name}`, only: {names}");
            }
            var packed = new Writer();
            string problem = WriteCells(packed, signature.Parameters, given ?? new Arguments());
            if (problem != null) throw BadArguments(signature, problem);
            if (packed.Length > ArgumentsLimitBytes) throw BadArguments(signature, $"arguments may take {ArgumentsLimitBytes} bytes");
            return packed.ToArray();
        }

        /// <summary>Returns what is wrong with the given values, or null.</summary>
        static string WriteCells(Writer writer, IReadOnlyList<Field> fields, Arguments given)
        {
            string stray = given.Keys.FirstOrDefault(key => given[key].Kind != ValueKind.Missing && fields.All(each => each.Name != key));
            if (stray != null) return $"there is no argument `{stray}`";

            ulong present = 0;
            var cells = new Writer();
            foreach (var field in fields)
            {
                Value value;
                given.TryGetValue(field.Name, out value);
                if (value.Kind == ValueKind.Missing)
                {
                    if (field.Default.Kind != ValueKind.Missing) continue;
                    return $"`{field.Name}` is missing";
                }
                present |= 1UL << field.Id;
                if (value.IsNull && field.IsOptional) cells.Byte(Null);
                else if (Write(cells, field.Type, value) == null) return $"`{field.Name}` is not valid";
            }
            writer.Unsigned(present).Append(cells.Written);
            return null;
        }

        static Refusal BadArguments(Signature signature, string problem) =>
            new Refusal(ErrorCode.BadArguments, $"{problem}: `{signature.Name}` takes {{ {string.Join(", ", signature.Parameters)} }}");

        /// <summary>Returns null if the value is not of that type.</summary>
        static Writer Write(Writer writer, FieldType type, Value value)
        {
            switch (type.Kind)
            {
                case TypeKind.Bool:
                    return value.Kind == ValueKind.Bool ? writer.Byte(value.AsBool() ? True : False) : null;
                case TypeKind.Integer:
                case TypeKind.Key:
                    if (value.Kind != ValueKind.Integer) return null;
                    long integer = value.AsInteger();
                    if (integer < type.Min || integer > type.Max) return null;
                    return integer >= 0 && integer < 128 ? writer.Byte(Small + (int)integer) : writer.Byte(Integer).Signed(integer);
                case TypeKind.Float:
                    if (value.Kind != ValueKind.Float && value.Kind != ValueKind.Integer) return null;
                    double number = value.AsFloat();
                    return double.IsNaN(number) || double.IsInfinity(number) ? null : writer.Byte(Float).Double(number);
                case TypeKind.Text:
                    try { return value.Kind == ValueKind.Text ? writer.Byte(Text).Text(value.AsText()) : null; }
                    catch (EncoderFallbackException) { return null; }
                case TypeKind.Bytes:
                    return value.Kind == ValueKind.Bytes ? writer.Byte(Bytes).Bytes(value.AsBytes()) : null;
                case TypeKind.Point:
                case TypeKind.Place:
                    if (value.Kind != ValueKind.Point) return null;
                    int x = value.XMillimetres, y = value.YMillimetres;
                    if (Math.Max(Math.Abs((long)x), Math.Abs((long)y)) > CoordinateLimitMillimetres) return null;
                    return writer.Byte(Point).Int32(x).Int32(y);
                case TypeKind.Struct:
                    return value.Kind == ValueKind.Struct && WriteCells(writer.Byte(Struct), type.Struct.Fields, value.Members) == null ? writer : null;
                case TypeKind.Enum:
                    // Bindings that were made while no variant had fields go on giving a bare name.
                    bool isBare = value.Kind == ValueKind.Text;
                    if (!isBare && (type.IsPlainEnum || value.Kind != ValueKind.Struct)) return null;
                    var name = isBare ? value : value[Record.Tag];
                    var variant = type.Variants.FirstOrDefault(each => name.Kind == ValueKind.Text && each.Name == name.AsText());
                    if (variant == null) return null;
                    var given = isBare ? new Arguments() : value.Members;
                    given.Remove(Record.Tag);
                    return WriteCells(writer.Byte(Variant).Long(variant.VariantId.Value), variant.Fields, given) == null ? writer : null;
                default:
                    if (value.Kind != ValueKind.List) return null;
                    writer.Byte(List).Long(value.Items.Length);
                    foreach (var item in value.Items)
                        if (Write(writer, type.Item, item) == null) return null;
                    return writer;
            }
        }
    }
}
