using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;

namespace ZoneDb.Tests
{
    /// <summary>Checks each message of crates/protocol/tests/vectors.json: its binary form must say what its JSON form does.</summary>
    static class Messages
    {
        /// <summary>The JSON encoding leaves this to the server, and the vectors' server chose it.</summary>
        const long Session = 4000000001;

        public static void Run(string repository)
        {
            var vectors = Json.Parse(File.ReadAllText(Path.Combine(repository, "crates/protocol/tests/vectors.json"))).Items;
            // The vectors' frames are one stream, and the last hello resumes it.
            var core = new Core(new Options { Servers = new[] { "ws://first" } }, Session, () => 0);
            core.GoOnline(0);
            core.OnOpen(0, 1);
            core.OnBytes(0, new ArraySegment<byte>(vectors.First(each => each["json"]["type"].Text == "welcome")["binary"].Hex));
            var world = core.World;
            core.Subscribe("near", Packing.Pack(world.Schema.Queries, "near", new Arguments { { "radius", 25 } }));

            foreach (var vector in vectors)
            {
                Json json = vector["json"], binary = vector["binary"];
                Program.Test($"the {vector["from"].Text}'s {json["type"].Text} is the same in both encodings", () =>
                {
                    if (vector["from"].Text == "client") Check.Equal(binary, Json.HexOf(Encode(json, core)));
                    else CheckDecoding(json, new ArraySegment<byte>(binary.Hex), core);
                });
            }
        }

        static byte[] Encode(Json json, Core core)
        {
            var world = core.World;
            switch (json["type"].Text)
            {
                case "ping": return ClientMessage.Ping;
                case "unsubscribe": return ClientMessage.Unsubscribe(json["id"].Int);
                case "subscribe":
                    byte[] packed = Packing.Pack(world.Schema.Queries, json["query"].Text, json["args"].ToArguments(null));
                    return ClientMessage.Subscribe(new Request { Id = json["id"].Int, Query = json["query"].Text, Arguments = packed });
                case "call":
                    byte[] arguments = Packing.Pack(world.Schema.Calls, json["name"].Text, json["args"].ToArguments("blob"));
                    return ClientMessage.Call(json["number"].Long, json["name"].Text, arguments, 1, world.Time);
                default:
                    var answered = new Frontier();
                    if (json["token"].Raw == null) return ClientMessage.Hello("", Session, 1, false, null, answered, answered, null);
                    foreach (string shard in json["answered"].Members.Keys) answered.Raise(int.Parse(shard), json["answered"][shard].Long);
                    return ClientMessage.Hello(json["credential"].Text, json["session"].Long, json["connection"].Int, json["redirected"].Bool,
                        world, core.Stream.Floors, answered, core.Stream.MakeToken());
            }
        }

        static void CheckDecoding(Json json, ArraySegment<byte> bytes, Core core)
        {
            var message = new ServerMessage();
            message.Decode(bytes);
            var decoded = Describe(message);
            decoded["type"] = Json.Name(message.Kind);
            var expected = json.Members.Where(each => each.Key != "token" && each.Key != "sections");
            Check.Equal(expected.ToDictionary(each => each.Key, each => each.Value), decoded);
            if (message.Kind != ServerMessageKind.Frame) return;

            var sections = json["sections"].Items;
            Check.Equal(sections.Select(each => new[] { each["subscription"], each["fresh"] }),
                message.Frame.Sections.Select(each => new object[] { each.Subscription, each.IsFresh }));
            core.Events.Clear();
            core.OnBytes(0, bytes);
            Check.That(core.Events.Last().Kind == EventKind.Frame, "the frame is applied");
            var changes = core.Events.Where(each => each.Kind == EventKind.Change).Select(each => each.Change).ToArray();
            var ops = sections.SelectMany(section => section["ops"].Items).ToArray();
            Check.Equal(ops.Select(op => new[] { op["table"], op["key"] }), changes.Select(change => new object[] { change.Table, change.Key }));
            for (int i = 0; i < ops.Length; i++)
            {
                var row = changes[i].New;
                var given = ops[i]["row"];
                Check.Equal(given, row == null ? null : given.Members.Keys.ToDictionary(name => name, name => Json.Of(row)[name]));
            }
        }

        static Dictionary<string, object> Describe(ServerMessage message)
        {
            switch (message.Kind)
            {
                case ServerMessageKind.Frame:
                    var frame = message.Frame;
                    string reset = frame.Reset.HasValue ? Json.Name(frame.Reset) : null;
                    return Json.Object("reset", reset, "frontier", Json.Of(frame.Frontier), "left", Json.Of(frame.Left), "ended", frame.Ended);
                case ServerMessageKind.Welcome:
                    var welcome = message.Welcome;
                    var grid = Json.Object("columns", welcome.Grid.Columns, "rows", welcome.Grid.Rows, "zone_size", welcome.Grid.ZoneSize);
                    return Json.Object("caller", welcome.Caller, "credential", welcome.Credential, "history", welcome.History, "grid", grid,
                        "time", welcome.Time, "game_version", welcome.GameVersion, "schema", Describe(welcome.Schema));
                case ServerMessageKind.Answer: return Describe(message.CallNumber, message.Answer);
                case ServerMessageKind.Game: return Json.Object("game_version", message.GameVersion, "schema", Describe(message.Schema));
                case ServerMessageKind.SubscriptionFailed: return Json.Object("id", message.Subscription, "error", Describe(message.Error));
                case ServerMessageKind.Stalled: return Json.Object("shards", message.Shards);
                case ServerMessageKind.Queued: return Json.Object("place", message.Place);
                case ServerMessageKind.Redirect: return Json.Object("url", message.Url);
                case ServerMessageKind.Goodbye: return Json.Object("error", Describe(message.Error));
                default: return Json.Object();
            }
        }

        static Dictionary<string, object> Describe(long number, Answer answer)
        {
            var members = Json.Object("number", number, "outcome", Json.Name(answer.Outcome));
            if (answer.Outcome == Outcome.Refused) members["error"] = Describe(answer.Error);
            if (answer.Outcome == Outcome.Rejected || answer.Outcome == Outcome.Failed) members["reason"] = answer.Reason;
            if (answer.Outcome == Outcome.Committed) members["value"] = Json.Of(answer.Value);
            if (answer.Outcome == Outcome.Refused || answer.Outcome == Outcome.Unknown) return members;
            members["shard"] = answer.Shard;
            members["position"] = answer.Position;
            return members;
        }

        static object Describe(Refusal error) => Json.Object("code", Json.Name(error.Code), "message", error.Message);
        static object Describe(Signature signature) => Json.Object("name", signature.Name, "params", signature.Parameters.Select(DescribeField));

        static object Describe(Schema schema) => Json.Object(
            "tables", schema.Tables.Select(table => Json.Object("name", table.Name, "key", table.KeyName, "columns", table.Columns.Select(DescribeField))),
            "calls", schema.Calls.Select(each => Describe(each)),
            "queries", schema.Queries.Select(each => Describe(each)));

        static object DescribeField(Field field)
        {
            var members = Json.Object("name", field.Name, "optional", field.IsOptional, "type", NameOf(field.Type));
            if (!field.Default.IsNull) members["default"] = Json.Of(field.Default);
            return members;
        }

        static string NameOf(FieldType type) =>
            type.Kind == TypeKind.List ? NameOf(type.Item) + "[]" : type.Kind == TypeKind.Integer ? "int" : Json.Name(type.Kind);
    }
}
