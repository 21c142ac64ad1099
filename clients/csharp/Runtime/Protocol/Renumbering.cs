using System;
using System.Collections.Generic;
using System.Linq;

namespace ZoneDb
{
    /// <summary>Carries packed arguments from one history to another, where the same names may have other ids.</summary>
    internal sealed class Renumbering
    {
        readonly IReadOnlyList<Signature> before, after;

        /// <summary>Takes the calls of both histories, or the queries of both.</summary>
        public Renumbering(IReadOnlyList<Signature> before, IReadOnlyList<Signature> after)
        {
            this.before = before;
            this.after = after;
        }

        /// <summary>Returns null if the name of one of the arguments, or of a field or a variant within them, is gone.</summary>
        public byte[] Apply(string name, byte[] arguments)
        {
            var reader = new Reader(new ArraySegment<byte>(arguments));
            return CopyCells(ref reader, new Writer(), ParametersOf(before, name), ParametersOf(after, name))?.ToArray();
        }

        static IReadOnlyList<Field> ParametersOf(IReadOnlyList<Signature> declared, string name) =>
            declared.FirstOrDefault(each => each.Name == name)?.Parameters ?? new Field[0];

        static Writer CopyCells(ref Reader reader, Writer writer, IReadOnlyList<Field> from, IReadOnlyList<Field> to)
        {
            var cells = new SortedDictionary<int, Writer>();
            ulong given = reader.Unsigned();
            foreach (int id in Enumerable.Range(0, 64).Where(each => Packing.Has(given, each)))
            {
                var old = from.FirstOrDefault(each => each.Id == id);
                var field = to.FirstOrDefault(each => each.Name == old?.Name);
                if (field == null || (cells[field.Id] = CopyValue(ref reader, new Writer(), old.Type, field.Type)) == null) return null;
            }
            writer.Unsigned(cells.Keys.Aggregate(0UL, (present, id) => present | 1UL << id));
            foreach (var cell in cells.Values) writer.Append(cell.Written);
            return writer;
        }

        /// <summary>A value that holds no id is copied as it is, and the server checks its type.</summary>
        static Writer CopyValue(ref Reader reader, Writer writer, FieldType from, FieldType to)
        {
            var rest = reader.Rest;
            int tag = rest.Array[rest.Offset];
            if (tag < Packing.Owner || tag > Packing.Variant)
            {
                Packing.ReadValue(ref reader);
                return writer.Append(new ArraySegment<byte>(rest.Array, rest.Offset, rest.Count - reader.Rest.Count));
            }
            writer.Byte(reader.Byte());
            if (from.Kind != to.Kind) return null;
            if (tag == Packing.Struct && to.Kind == TypeKind.Struct) return CopyCells(ref reader, writer, from.Struct.Fields, to.Struct.Fields);
            if (tag == Packing.Variant && to.Kind == TypeKind.Enum) return CopyVariant(ref reader, writer, from, to);
            if (tag != Packing.List || to.Kind != TypeKind.List) return null;
            int count = reader.Count();
            for (writer.Long(count); count > 0; count--)
                if (CopyValue(ref reader, writer, from.Item, to.Item) == null) return null;
            return writer;
        }

        static Writer CopyVariant(ref Reader reader, Writer writer, FieldType from, FieldType to)
        {
            int id = reader.Int();
            var old = from.Variants.FirstOrDefault(each => each.VariantId == id);
            var variant = to.Variants.FirstOrDefault(each => each.Name == old?.Name);
            return variant == null ? null : CopyCells(ref reader, writer.Long(variant.VariantId.Value), old.Fields, variant.Fields);
        }
    }
}
