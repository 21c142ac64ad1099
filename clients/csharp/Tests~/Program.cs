// Runs the tests. Usage: ZoneDb.Tests.exe <the repository's folder> <the zonedb binary>

using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Globalization;
using System.Linq;
using System.Web.Script.Serialization;

namespace ZoneDb.Tests
{
    static class Program
    {
        static int failures;

        static int Main(string[] args)
        {
            if (args.Length == 1) return Play.PrintGuest(args[0]);
            Scenes.Run(args[0]);
            Messages.Run(args[0]);
            Allocations.Run();
            Renewals.Run(args[0]);
            SlowUpdates.Run();
            Sockets.Run();
            Play.Run(args[0], args[1]);
            Console.WriteLine(failures == 0 ? "The C# client passed." : $"{failures} tests of the C# client FAILED.");
            return failures == 0 ? 0 : 1;
        }

        /// <summary>Runs a fixed sample of seeds, unless FUZZ_SECONDS asks for a random search of that length.</summary>
        public static void Fuzz(string inputs, Action<int> run)
        {
            int seconds = int.Parse(Environment.GetEnvironmentVariable("FUZZ_SECONDS") ?? "0");
            int first = seconds > 0 ? new Random().Next(1 << 30) : 0, seed = first;
            for (var clock = Stopwatch.StartNew(); seed < first + 1000 || clock.Elapsed.TotalSeconds < seconds; seed++)
            {
                try { run(seed); }
                catch (Exception error) { throw new Exception($"the seed {seed} fails", error); }
            }
            if (seconds > 0) Console.WriteLine($"{seed - first} {inputs} have run.");
        }

        public static void Test(string name, Action body)
        {
            var clock = Stopwatch.StartNew();
            try
            {
                body();
                Console.WriteLine($"ok      {name} ({clock.ElapsedMilliseconds} ms)");
            }
            catch (Exception error)
            {
                failures++;
                Console.WriteLine($"FAILED  {name}\n{error}");
            }
        }
    }

    static class Check
    {
        public static void That(bool holds, string what)
        {
            if (!holds) throw new Exception($"it is not true that {what}");
        }

        /// <summary>Compares two things as JSON.</summary>
        public static void Equal(object expected, object actual, string where = "")
        {
            string wanted = Json.Canonical(expected), got = Json.Canonical(actual);
            if (wanted != got) throw new Exception($"{where}\n  expected {wanted}\n  but got  {got}");
        }

        public static void Throws<T>(Action action) where T : Exception
        {
            try { action(); }
            catch (T) { return; }
            throw new Exception($"no {typeof(T).Name} was thrown");
        }
    }

    /// <summary>Parsed JSON, and its conversions to and from the client's values as the JSON protocol has them.</summary>
    sealed class Json
    {
        public readonly object Raw;

        Json(object raw) { Raw = raw; }

        public static Json Parse(string text) => new Json(new JavaScriptSerializer { MaxJsonLength = int.MaxValue }.DeserializeObject(text));

        public Json this[string name] => new Json(Members.ContainsKey(name) ? Members[name] : null);
        public Json this[int index] => new Json(((object[])Raw).ElementAtOrDefault(index));
        public Dictionary<string, object> Members => (Dictionary<string, object>)Raw;
        public Json[] Items => ((object[])Raw).Select(item => new Json(item)).ToArray();
        public string Text => (string)Raw;
        public bool Bool => (bool)Raw;
        public long Long => Convert.ToInt64(Raw);
        public int Int => Convert.ToInt32(Raw);
        /// <summary>By way of text, because a decimal's own conversion does not round correctly.</summary>
        public double Double => Raw is double ? (double)Raw : double.Parse(Convert.ToString(Raw, CultureInfo.InvariantCulture), CultureInfo.InvariantCulture);
        public byte[] Hex => Enumerable.Range(0, Text.Length / 2).Select(i => Convert.ToByte(Text.Substring(2 * i, 2), 16)).ToArray();

        public static string HexOf(byte[] bytes) => string.Concat(bytes.Select(each => each.ToString("x2")));

        /// <summary>Throws an <see cref="InvalidCastException"/> for what C# cannot even express, such as a point with a z.</summary>
        public Arguments ToArguments(string nameOfBytes)
        {
            var arguments = new Arguments();
            foreach (string name in Members.Keys)
                arguments[name] = name == nameOfBytes ? Value.Of(Convert.FromBase64String(this[name].Text)) : this[name].ToValue();
            return arguments;
        }

        Value ToValue()
        {
            if (Raw == null) return Value.Null;
            if (Raw is bool) return Bool;
            if (Raw is string) return Text;
            if (Raw is int || Raw is long) return Long;
            if (Raw is decimal || Raw is double) return Double;
            if (Raw is object[]) return Value.List(Items, item => item.ToValue());
            if (!Members.ContainsKey("x")) return Value.Struct(ToArguments(null));
            if (Members.Count != 2) throw new InvalidCastException("a point has only x and y");
            return new Point(this["x"].Double, this["y"].Double);
        }

        public static Dictionary<string, object> Object(params object[] namesAndValues) =>
            Enumerable.Range(0, namesAndValues.Length / 2).ToDictionary(i => (string)namesAndValues[2 * i], i => namesAndValues[2 * i + 1]);

        public static Dictionary<string, object> Of(Row row)
        {
            var members = row.Table.IsEvent ? Object() : Object(row.Table.KeyName, row.Key);
            foreach (var column in row.Table.Columns.Where(each => row[each.Name].Kind != ValueKind.Missing))
                members[column.Name] = Of(row[column.Name]);
            return members;
        }

        public static object Of(Frontier frontier) =>
            Enumerable.Range(0, frontier.Count).ToDictionary(i => frontier.ShardAt(i).ToString(), frontier.PositionAt);

        public static object Of(Value value)
        {
            switch (value.Kind)
            {
                case ValueKind.Null: return null;
                case ValueKind.Bool: return value.AsBool();
                case ValueKind.Integer: return value.AsInteger();
                case ValueKind.Float: return value.AsFloat();
                case ValueKind.Text: return value.AsText();
                case ValueKind.Bytes: return Convert.ToBase64String(value.AsBytes());
                case ValueKind.Point: return Object("x", value.AsPoint().X, "y", value.AsPoint().Y);
                case ValueKind.InRoom:
                    var place = value.AsPlace();
                    return Object("table", place.RoomTable, "in", place.Room, "x", place.Position.Value.X, "y", place.Position.Value.Y);
                case ValueKind.Owner: return Object("table", "hero", "key", value.AsPlace().Owner);
                case ValueKind.Struct: return value.Members.ToDictionary(member => member.Key, member => Of(member.Value));
                default: return value.AsList(Of).ToArray();
            }
        }

        /// <summary>A text that is the same for equal JSON. Every integer here is below 2^53, so a double holds it exactly.</summary>
        public static string Canonical(object raw)
        {
            if (raw is Json) return Canonical(((Json)raw).Raw);
            if (raw == null || raw is bool) return raw?.ToString() ?? "null";
            if (raw is string) return $"\"{raw}\"";
            var members = raw as System.Collections.IDictionary;
            if (members != null)
            {
                var names = members.Keys.Cast<string>().OrderBy(name => name, StringComparer.Ordinal);
                return "{" + string.Join(",", names.Select(name => $"{name}:{Canonical(members[name])}")) + "}";
            }
            var items = raw as System.Collections.IEnumerable;
            if (items != null) return "[" + string.Join(",", items.Cast<object>().Select(Canonical)) + "]";
            return new Json(raw).Double.ToString("G17", CultureInfo.InvariantCulture);
        }

        /// <summary>A member of an enum in snake case.</summary>
        public static string Name(object member) =>
            string.Concat(member.ToString().Select((letter, i) => (i > 0 && char.IsUpper(letter) ? "_" : "") + char.ToLowerInvariant(letter)));
    }
}
