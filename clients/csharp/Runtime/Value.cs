// Values as a game sees them.

using System;
using System.Collections;
using System.Collections.Generic;
using System.Linq;

namespace ZoneDb
{
    /// <summary>A position in metres. The server keeps it to the millimetre.</summary>
    public readonly struct Point : IEquatable<Point>
    {
        public readonly double X, Y;

        public Point(double x, double y)
        {
            X = x;
            Y = y;
        }

        public bool Equals(Point other) => X == other.X && Y == other.Y;
        public override bool Equals(object other) => other is Point && Equals((Point)other);
        public override int GetHashCode() => X.GetHashCode() * 31 + Y.GetHashCode();
        public override string ToString() => FormattableString.Invariant($"({X}, {Y})");
    }

    /// <summary>Where a row is. Exactly one of Position and Owner is set.</summary>
    public readonly struct Place
    {
        /// <summary>A point of the open world or, if Room is set, of that room.</summary>
        public readonly Point? Position;
        /// <summary>The key of the room that the row is in.</summary>
        public readonly long? Room;
        /// <summary>The name of that room's table. It is null outside a room.</summary>
        public readonly string RoomTable;
        /// <summary>The key of the row that carries this one.</summary>
        public readonly long? Owner;
        /// <summary>The name of the owner's table, in a column that has owners of several tables. Otherwise it is null.</summary>
        public readonly string OwnerTable;

        internal Place(Point? position, long? owner, string ownerTable = null, RoomName room = null)
        {
            Room = room?.Key;
            RoomTable = room?.Table;
            OwnerTable = ownerTable;
            Position = position;
            Owner = owner;
        }
    }

    /// <summary>All the versions of a row that steps lead to share one, so that a step in a room allocates no more than any other.</summary>
    internal sealed class RoomName
    {
        public long Key;
        public string Table;
    }

    /// <summary>What a <see cref="Value"/> holds. Missing is an argument that is left out, or a column that is not shown.
    /// A value of an enum is Text if no variant has fields, and otherwise a Struct whose member "kind" names the variant.</summary>
    public enum ValueKind { Missing, Null, Bool, Integer, Float, Text, Bytes, Point, Owner, List, Struct, InRoom }

    /// <summary>
    /// A cell, an argument, or what a call returned. Numbers and points are not boxed.
    /// Each <c>As</c> method throws an <see cref="InvalidCastException"/> if the value is of another kind.
    /// </summary>
    public readonly struct Value
    {
        public static readonly Value Null = new Value(ValueKind.Null, 0);

        public readonly ValueKind Kind;
        readonly long bits;
        readonly object reference;

        internal Value(ValueKind kind, long bits, object reference = null)
        {
            Kind = kind;
            this.bits = bits;
            this.reference = reference;
        }

        /// <summary>Whether it is null or missing.</summary>
        public bool IsNull => Kind == ValueKind.Null || Kind == ValueKind.Missing;

        // A C# null becomes a missing value, so that an argument gets its default.
        public static Value Of(bool? value) => value.HasValue ? new Value(ValueKind.Bool, value.Value ? 1 : 0) : default(Value);
        public static Value Of(long? value) => value.HasValue ? new Value(ValueKind.Integer, value.Value) : default(Value);
        public static Value Of(double? value) =>
            value.HasValue ? new Value(ValueKind.Float, BitConverter.DoubleToInt64Bits(value.Value)) : default(Value);
        public static Value Of(string value) => value != null ? new Value(ValueKind.Text, 0, value) : default(Value);
        public static Value Of(byte[] value) => value != null ? new Value(ValueKind.Bytes, 0, value) : default(Value);
        public static Value Of(Point? value) =>
            value.HasValue ? AtMillimetres(Millimetres(value.Value.X), Millimetres(value.Value.Y)) : default(Value);
        public static Value List<T>(IEnumerable<T> items, Func<T, Value> convert) =>
            items != null ? new Value(ValueKind.List, 0, items.Select(convert).ToArray()) : default(Value);
        /// <summary>A struct with these fields. Null stands for no fields.</summary>
        public static Value Struct(Arguments fields) => fields == null ? Of(new string[0], new Value[0]) : Of(fields.Keys.ToArray(), fields.Values.ToArray());
        /// <summary>A value of an enum whose variants have fields.</summary>
        public static Value Variant(string name, Arguments fields = null)
        {
            var members = Struct(fields).Members;
            members[Record.Tag] = name;
            return Struct(members);
        }

        public static implicit operator Value(bool value) => Of((bool?)value);
        public static implicit operator Value(long value) => Of((long?)value);
        public static implicit operator Value(double value) => Of((double?)value);
        public static implicit operator Value(string value) => Of(value);
        public static implicit operator Value(byte[] value) => Of(value);
        public static implicit operator Value(Point value) => Of((Point?)value);

        public bool AsBool() => Expect(ValueKind.Bool).bits != 0;
        /// <summary>An integer or a key.</summary>
        public long AsInteger() => Expect(ValueKind.Integer).bits;
        /// <summary>A float, or an integer as one.</summary>
        public double AsFloat() => Kind == ValueKind.Integer ? bits : BitConverter.Int64BitsToDouble(Expect(ValueKind.Float).bits);
        public string AsText() => (string)Expect(ValueKind.Text).reference;
        /// <summary>Later versions of the row share the array, so do not change it.</summary>
        public byte[] AsBytes() => (byte[])Expect(ValueKind.Bytes).reference;
        /// <summary>It throws for a place in a room, which must not pass for one in the open world. Use AsPlace.</summary>
        public Point AsPoint() => Expect(ValueKind.Point).Metres;
        public Place AsPlace() =>
            Kind == ValueKind.Owner ? new Place(null, bits, (string)reference)
            : Kind == ValueKind.InRoom ? new Place(Metres, null, room: (RoomName)reference)
            : new Place(AsPoint(), null);
        /// <summary>For bindings, which say what they know of. It throws for a room, or an owner of another table, that a later game has added.</summary>
        public Place AsPlace(string onlyOwner, bool mayBeInRoom)
        {
            var place = AsPlace();
            if (place.Room != null && !mayBeInRoom || onlyOwner != null && (place.OwnerTable ?? onlyOwner) != onlyOwner)
                throw new InvalidCastException($"the place {this} does not fit the bindings, so generate them again");
            return place;
        }
        public ValueList<T> AsList<T>(Func<Value, T> convert) => new ValueList<T>(Items, convert);

        /// <summary>A member of a struct, which is missing if the struct has none of that name.</summary>
        public Value this[string member]
        {
            get
            {
                var parts = (Parts)Expect(ValueKind.Struct).reference;
                int index = Array.IndexOf(parts.Names, member);
                return index < 0 ? default(Value) : parts.Values[index];
            }
        }

        /// <summary>For bindings: a member of a struct. It throws if the struct has none of that name, which would otherwise seem null or the default.</summary>
        public Value Declared(string member)
        {
            var parts = (Parts)Expect(ValueKind.Struct).reference;
            int index = Array.IndexOf(parts.Names, member);
            if (index < 0) throw new InvalidCastException($"the value no longer has the field `{member}`, so generate the bindings again");
            return parts.Values[index];
        }

        /// <summary>A copy of all the members of a struct.</summary>
        public Arguments Members
        {
            get
            {
                var parts = (Parts)Expect(ValueKind.Struct).reference;
                var members = new Arguments();
                for (int i = 0; i < parts.Names.Length; i++) members[parts.Names[i]] = parts.Values[i];
                return members;
            }
        }

        public override string ToString()
        {
            switch (Kind)
            {
                case ValueKind.Bool: return AsBool() ? "true" : "false";
                case ValueKind.Integer: return FormattableString.Invariant($"{bits}");
                case ValueKind.Float: return FormattableString.Invariant($"{AsFloat():R}");
                case ValueKind.Text: return AsText();
                case ValueKind.Bytes: return Convert.ToBase64String(AsBytes());
                case ValueKind.Point: return AsPoint().ToString();
                case ValueKind.InRoom: return $"{Metres} in {AsPlace().RoomTable} {AsPlace().Room}";
                case ValueKind.Owner: return reference == null ? $"owned by {bits}" : $"owned by {reference} {bits}";
                case ValueKind.List: return $"[{string.Join(", ", Items)}]";
                case ValueKind.Struct: return $"{{ {string.Join(", ", Members.Select(member => $"{member.Key}: {member.Value}"))} }}";
                default: return Kind == ValueKind.Null ? "null" : "missing";
            }
        }

        sealed class Parts
        {
            public string[] Names;
            public Value[] Values;
        }

        internal static Value Of(string[] names, Value[] values) => new Value(ValueKind.Struct, 0, new Parts { Names = names, Values = values });
        internal Value[] Items => (Value[])Expect(ValueKind.List).reference;
        internal int XMillimetres => (int)bits;
        internal int YMillimetres => (int)(bits >> 32);
        Point Metres => new Point(XMillimetres / 1000.0, YMillimetres / 1000.0);
        internal static Value AtMillimetres(int x, int y, RoomName room = null) =>
            new Value(room == null ? ValueKind.Point : ValueKind.InRoom, (uint)x + ((long)y << 32), room);
        /// <summary>A position that is so many millimetres away, in the same room if this one is in any.</summary>
        internal Value Moved(int x, int y) => AtMillimetres(XMillimetres + x, YMillimetres + y, (RoomName)reference);

        /// <summary>Halves go away from zero, as on the server. What does not fit stays out of range, and is refused when it is packed.</summary>
        static int Millimetres(double metres)
        {
            double rounded = Math.Round(metres * 1000, MidpointRounding.AwayFromZero);
            return Math.Abs(rounded) < int.MaxValue ? (int)rounded : int.MaxValue;
        }

        Value Expect(ValueKind kind)
        {
            if (Kind != kind) throw new InvalidCastException($"the value is {Kind}, not {kind}");
            return this;
        }
    }

    /// <summary>A typed view of a list. Indexing it allocates nothing.</summary>
    public readonly struct ValueList<T> : IReadOnlyList<T>
    {
        readonly Value[] items;
        readonly Func<Value, T> convert;

        internal ValueList(Value[] items, Func<Value, T> convert)
        {
            this.items = items;
            this.convert = convert;
        }

        public int Count => items.Length;
        public T this[int index] => convert(items[index]);
        public IEnumerator<T> GetEnumerator() => items.Select(convert).GetEnumerator();
        IEnumerator IEnumerable.GetEnumerator() => GetEnumerator();
    }

    /// <summary>The arguments of a call or query, by name: <c>new Arguments { { "radius", 100 } }</c>.</summary>
    public sealed class Arguments : Dictionary<string, Value> { }
}
