// The messages of docs/protocol.md, in binary.

using System;
using System.Collections.Generic;
using System.IO;
using System.IO.Compression;
using System.Linq;

namespace ZoneDb
{
    /// <summary>Why a frame replaced every result with a snapshot. Section 4 of docs/protocol.md explains each reason.</summary>
    public enum ResetReason { Expired, BadToken, Redefined }

    /// <summary>The world's zones. The zone at column x and row y is the shard <c>y * Columns + x</c>.</summary>
    public readonly struct ZoneGrid
    {
        public readonly int Columns, Rows;
        /// <summary>In metres.</summary>
        public readonly double ZoneSize;

        internal ZoneGrid(int columns, int rows, double zoneSize)
        {
            Columns = columns;
            Rows = rows;
            ZoneSize = zoneSize;
        }
    }

    internal sealed class Request
    {
        public int Id;
        public string Query;
        public byte[] Arguments;

        public bool IsSameAs(Request other) => Query == other.Query && Arguments.SequenceEqual(other.Arguments);
        public Writer Write(Writer writer) => writer.Long(Id).Text(Query).Bytes(Arguments);
    }

    internal sealed class Token
    {
        public List<Request> Subscriptions;
        public Frontier Frontier;
        public byte[] Seal;
    }

    internal sealed class Welcome
    {
        public long Caller, History, GameVersion;
        /// <summary>In microseconds since 1970.</summary>
        public long Time;
        public string Credential;
        public ZoneGrid Grid;
        public Schema Schema;
    }

    internal static class ClientMessage
    {
        /// <summary>The additions that this client reads: short forms, deflated pieces, partial resets, the queue of logins and rooms.</summary>
        const int Features = 1 | 2 | 4 | 8 | 16 | 32;

        public static readonly byte[] Ping = { 4 };

        public static byte[] Hello(
            string credential, long session, int connection, bool redirected, Welcome known, Frontier floors, Frontier answered, Token token,
            int features = Features)
        {
            var writer = new Writer().Byte(0).Text(credential).Long(session).Long(connection).Bool(redirected).Bool(known != null);
            if (known != null) writer.Long(known.History).Long(known.GameVersion);
            floors.Write(writer);
            answered.Write(writer);
            writer.Bool(token != null);
            if (token == null) return writer.Long(features).ToArray();
            writer.Long(token.Subscriptions.Count);
            foreach (var request in token.Subscriptions) request.Write(writer);
            token.Frontier.Write(writer);
            return writer.Bytes(token.Seal).Long(features).ToArray();
        }

        public static byte[] Call(long number, string name, byte[] arguments, long settledBelow, long born) =>
            new Writer().Byte(1).Long(number).Text(name).Bytes(arguments).Long(settledBelow).Long(born).ToArray();

        public static byte[] Subscribe(Request request) => request.Write(new Writer().Byte(2)).ToArray();
        public static byte[] Unsubscribe(int id) => new Writer().Byte(3).Long(id).ToArray();
    }

    /// <summary>Encodes one connection's calls, each by how it differs from the last if it can.</summary>
    internal struct CallEncoder
    {
        const int RepeatedNameBytesMax = 64;

        long lastNumber, lastBorn;
        string lastName;

        public byte[] Encode(long number, string name, byte[] arguments, long settledBelow, long born)
        {
            bool isNext = lastName != null && number == lastNumber + 1 && born >= lastBorn && name != "";
            bool isRepeated = name == lastName && System.Text.Encoding.UTF8.GetByteCount(name) <= RepeatedNameBytesMax;
            long later = born - lastBorn;
            this = new CallEncoder { lastNumber = number, lastName = name, lastBorn = born };
            if (!isNext) return ClientMessage.Call(number, name, arguments, settledBelow, born);
            return new Writer().Byte(5).Text(isRepeated ? "" : name).Bytes(arguments).Long(number - settledBelow).Long(later).ToArray();
        }
    }

    internal struct Section
    {
        public int Subscription;
        public bool IsFresh;
        public ArraySegment<byte> Ops;
    }

    internal sealed class Frame
    {
        public ResetReason? Reset;
        public readonly Frontier Frontier = new Frontier(), Left = new Frontier();
        public ArraySegment<byte> Seal = new ArraySegment<byte>(new byte[0]);
        public readonly List<Section> Sections = new List<Section>();
        public readonly List<int> Ended = new List<int>();

        /// <summary>Where the frame ended in a shard, if it read that shard.</summary>
        public long? EndIn(int shard) => Frontier[shard] ?? Left[shard];

        public void Read(ref Reader reader)
        {
            Reset = reader.Bool() ? (ResetReason)reader.Choice(3) : (ResetReason?)null;
            Frontier.Read(ref reader);
            Left.Read(ref reader);
            Seal = reader.Bytes();
            Sections.Clear();
            for (int left = reader.Count(); left > 0; left--)
                Sections.Add(new Section { Subscription = reader.Int(), IsFresh = reader.Bool(), Ops = reader.Bytes() });
            Ended.Clear();
            for (int left = reader.Count(); left > 0; left--) Ended.Add(reader.Int());
        }

        /// <summary>Reads the short form of the frame that follows this one.</summary>
        public void ReadNext(bool isSealed, int sections, ref Reader reader)
        {
            Reset = null;
            Frontier.Advance(ref reader);
            Left.Clear();
            Seal = isSealed ? reader.Bytes() : reader.Rest.Slice(0, 0);
            Sections.Clear();
            for (int left = sections; left > 0; left--)
                Sections.Add(new Section { Subscription = reader.Int(), Ops = left > 1 ? reader.Bytes() : reader.TakeRest() });
            Ended.Clear();
        }
    }

    /// <summary>In the order of their numbers in the protocol.</summary>
    internal enum ServerMessageKind { Frame, Answer, Heartbeat, Welcome, Game, SubscriptionFailed, Stalled, Redirect, Goodbye, Piece, DeflatedPiece, Queued }

    /// <summary>
    /// The last message that was decoded. One instance serves every message, so that a frame allocates nothing.
    /// Only the members of its kind are meaningful, and they share the memory of the bytes that were decoded.
    /// </summary>
    internal sealed class ServerMessage
    {
        const int NextFrame = 0x20, Sealed = 0x10, SectionsMax = 0x0f, NextCommit = 0x80;

        public ServerMessageKind Kind;
        public readonly Frame Frame = new Frame();
        public long CallNumber;
        public Answer Answer;
        public Welcome Welcome;
        public long GameVersion;
        public Schema Schema;
        public int Subscription;
        public Refusal Error;
        public int[] Shards;
        public string Url;
        public ArraySegment<byte> Piece;
        public bool IsLastPiece;
        public int Place;

        /// <summary>The last transaction that an answer has named.</summary>
        int answeredShard;
        long answeredPosition;

        /// <summary>Short forms follow earlier messages of their connection, so each connection begins with this.</summary>
        public void BeginConnection()
        {
            Frame.Frontier.Clear();
            CallNumber = answeredPosition = answeredShard = 0;
        }

        /// <summary>Takes the next message of a WebSocket message, which may begin with any number of short answers.</summary>
        public void DecodeNext(ref Reader reader)
        {
            var ahead = reader;
            if (ahead.Byte() < NextCommit)
            {
                Decode(reader.TakeRest());
                return;
            }
            answeredPosition += reader.Byte() - NextCommit + (reader.Long() << 7);
            Kind = ServerMessageKind.Answer;
            CallNumber++;
            Answer = new Answer { Outcome = Outcome.Committed, Shard = answeredShard, Position = answeredPosition, Value = Value.Null };
        }

        public void Decode(ArraySegment<byte> bytes)
        {
            var reader = new Reader(bytes);
            int first = reader.Byte();
            if ((first & ~(Sealed | SectionsMax)) == NextFrame)
            {
                Kind = ServerMessageKind.Frame;
                Frame.ReadNext((first & Sealed) != 0, first & SectionsMax, ref reader);
            }
            else ReadFull((ServerMessageKind)first, ref reader);
            if (!reader.IsDone) throw new ViolationException();
        }

        void ReadFull(ServerMessageKind kind, ref Reader reader)
        {
            if (kind > ServerMessageKind.Queued) throw new ViolationException();
            Kind = kind;
            switch (Kind)
            {
                case ServerMessageKind.Frame:
                    Frame.Read(ref reader);
                    break;
                case ServerMessageKind.Answer:
                    CallNumber = reader.Long();
                    Answer = ReadAnswer(ref reader);
                    if (Answer.Outcome == Outcome.Refused || Answer.Outcome == Outcome.Unknown) break;
                    answeredShard = Answer.Shard;
                    answeredPosition = Answer.Position;
                    break;
                case ServerMessageKind.Welcome:
                    Welcome = ReadWelcome(ref reader);
                    break;
                case ServerMessageKind.Game:
                    GameVersion = reader.Long();
                    Schema = new Schema(ref reader);
                    break;
                case ServerMessageKind.SubscriptionFailed:
                    Subscription = reader.Int();
                    Error = ReadRefusal(ref reader);
                    break;
                case ServerMessageKind.Stalled:
                    Shards = new int[reader.Count()];
                    for (int i = 0; i < Shards.Length; i++) Shards[i] = reader.Int();
                    break;
                case ServerMessageKind.Queued:
                    Place = reader.Int();
                    break;
                case ServerMessageKind.Redirect:
                    Url = reader.Text();
                    break;
                case ServerMessageKind.Goodbye:
                    Error = ReadRefusal(ref reader);
                    break;
                case ServerMessageKind.Piece:
                case ServerMessageKind.DeflatedPiece:
                    Piece = reader.Bytes();
                    IsLastPiece = reader.Bool();
                    break;
            }
        }

        /// <summary>Decompresses a message of at most <paramref name="limit"/> bytes.</summary>
        public static ArraySegment<byte> Inflate(ArraySegment<byte> deflated, int limit)
        {
            var whole = new Writer();
            var chunk = new byte[16 << 10];
            try
            {
                using (var stream = new DeflateStream(new MemoryStream(deflated.Array, deflated.Offset, deflated.Count), CompressionMode.Decompress))
                    for (int count; (count = stream.Read(chunk, 0, chunk.Length)) > 0;)
                    {
                        if (count > limit - whole.Length) throw new ViolationException();
                        whole.Append(new ArraySegment<byte>(chunk, 0, count));
                    }
            }
            catch (Exception error) when (error is InvalidDataException || error is IOException) { throw new ViolationException(); }
            return whole.Written;
        }

        static Welcome ReadWelcome(ref Reader reader) => new Welcome
        {
            Caller = reader.Long(),
            Credential = reader.Bool() ? reader.Text() : null,
            History = reader.Long(),
            Grid = new ZoneGrid(reader.Int(), reader.Int(), reader.Signed() / 1000.0),
            Time = reader.Long(),
            GameVersion = reader.Long(),
            Schema = reader.Bool() ? new Schema(ref reader) : null,
        };

        static Answer ReadAnswer(ref Reader reader)
        {
            var outcome = (Outcome)reader.Choice(5);
            if (outcome == Outcome.Unknown) return Answer.Unknown;
            if (outcome == Outcome.Refused) return Answer.Refused(ReadRefusal(ref reader));
            var answer = new Answer { Outcome = outcome, Shard = reader.Int(), Position = reader.Long() };
            if (outcome == Outcome.Committed) answer.Value = Packing.Unpack(reader.Bytes());
            else answer.Reason = reader.Text();
            return answer;
        }

        static Refusal ReadRefusal(ref Reader reader) => new Refusal((ErrorCode)reader.Choice(12), reader.Text());
    }
}
