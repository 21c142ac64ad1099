using System;
using System.Collections.Generic;
using System.Linq;

namespace ZoneDb
{
    /// <summary>A resume token, with the results that it stands for. Later frames do not change it.</summary>
    public sealed class SavedResults
    {
        internal Token Token;
        /// <summary>The rows of each of the token's subscriptions, by id.</summary>
        internal Dictionary<int, Row[]> Rows;
        /// <summary>Their queries, as the game defined them when those rows came.</summary>
        internal Dictionary<int, Signature> Queries;
        internal Frontier Floors;
        internal long? History, Caller;

        internal SavedResults() { }
    }

    /// <summary>
    /// The subscriptions that are wanted, and the token and results that the last frame left. The two differ while a request
    /// is on its way. The token names exactly the subscriptions that have a result or get events without one, and only a frame
    /// changes which those are, so that a token always fits its seal. The path of an ordinary frame uses no LINQ and no lambdas,
    /// since they allocate.
    /// </summary>
    internal sealed class FrameStream
    {
        /// <summary>A frame's seal of at most this length replaces only the end of the one that is kept.</summary>
        const int FrontierTagBytes = 8;

        /// <summary>An unwanted subscription lasts until a frame ends it. The next seal will not cover one that has failed.</summary>
        enum Intent { Wanted, Unwanted, Failed }

        sealed class Entry
        {
            public Request Request;
            public Intent Intent;
            public bool WasReady;
            public Result Result;
            /// <summary>Whether its result has been dropped, and its events go on.</summary>
            public bool IsListening;

            public bool IsInToken => Result != null || IsListening;
        }

        static readonly Frame EmptyFrame = new Frame();

        public readonly Frontier Frontier = new Frontier();
        /// <summary>The highest position seen of each shard outside the frontier.</summary>
        public readonly Frontier Floors = new Frontier();

        readonly List<Event> events;
        /// <summary>The shards of a token that this gateway did not believe. It cannot be held to the floors that came of that.</summary>
        readonly Frontier disbelieved = new Frontier();
        /// <summary>Sorted by id.</summary>
        readonly List<Entry> entries = new List<Entry>();
        /// <summary>Changes that have been made to results and not yet reported.</summary>
        readonly List<Change> changes = new List<Change>();
        readonly Writer seal = new Writer();
        int lastId;
        long? history, caller;
        /// <summary>Whether its results, if it has any, are of an earlier history, and only wait for their reset.</summary>
        bool isOutdated;

        public FrameStream(List<Event> events) { this.events = events; }

        /// <summary>The wanted subscriptions that have never had a whole result.</summary>
        public List<int> Awaited() =>
            entries.Where(entry => entry.Intent == Intent.Wanted && !entry.WasReady).Select(entry => entry.Request.Id).ToList();

        public Result ResultOf(int id) => Find(id)?.Result;

        /// <summary>The token, or null if there are no results.</summary>
        public Token MakeToken() => entries.Any(entry => entry.IsInToken) ? CopyToken(entry => entry.IsInToken) : null;

        public Request Subscribe(string query, byte[] arguments)
        {
            var request = new Request { Id = ++lastId, Query = query, Arguments = arguments };
            entries.Add(new Entry { Request = request });
            return request;
        }

        /// <summary>Returns whether it was wanted.</summary>
        public bool Unsubscribe(int id)
        {
            var entry = Find(id);
            if (entry == null || entry.Intent != Intent.Wanted) return false;
            entry.Intent = Intent.Unwanted;
            return true;
        }

        /// <summary>Returns whether it was wanted.</summary>
        public bool OnFailed(int id)
        {
            var failed = Find(id);
            bool wasWanted = failed != null && failed.Intent == Intent.Wanted;
            if (failed != null) failed.Intent = Intent.Failed;
            entries.RemoveAll(entry => entry.Intent == Intent.Failed && !entry.IsInToken);
            return wasWanted;
        }

        /// <summary>For a new connection: the messages that lead from the token's subscriptions to those that are wanted.</summary>
        public List<byte[]> Reconcile()
        {
            disbelieved.Clear();
            entries.RemoveAll(entry => entry.Intent != Intent.Wanted && !entry.IsInToken);
            if (entries.All(entry => !entry.IsInToken)) Discard();
            var messages = new List<byte[]>();
            foreach (var entry in entries.Where(each => each.Intent != Intent.Wanted))
            {
                entry.Intent = Intent.Unwanted;
                messages.Add(ClientMessage.Unsubscribe(entry.Request.Id));
            }
            messages.AddRange(entries.Where(entry => !entry.IsInToken).Select(entry => ClientMessage.Subscribe(entry.Request)));
            return messages;
        }

        /// <summary>Drops the token and the results. The positions that were seen stay, as floors.</summary>
        public void Discard()
        {
            DropResults();
            ReportChanges();
            Advance(EmptyFrame);
        }

        /// <summary>Forgets the positions of any other history. The results stay until the reset that is sure to come.</summary>
        public void SetHistory(long present)
        {
            if ((history ?? present) != present)
            {
                Frontier.Clear();
                Floors.Clear();
                isOutdated = true;
            }
            history = present;
        }

        /// <summary>Gives all arguments the ids of another history. Returns the subscriptions that cannot have them, without their results.</summary>
        public List<int> Renumber(Renumbering renumbering)
        {
            var lost = new List<int>();
            foreach (var entry in entries)
            {
                var old = entry.Request;
                byte[] arguments = renumbering.Apply(old.Query, old.Arguments);
                if (arguments != null) entry.Request = new Request { Id = old.Id, Query = old.Query, Arguments = arguments };
                else lost.Add(old.Id);
            }
            foreach (int id in lost) DropResult(Find(id));
            ReportChanges();
            return lost;
        }

        /// <summary>Drops the results of any other player.</summary>
        public void SetCaller(long present)
        {
            if ((caller ?? present) != present) DropResults();
            ReportChanges();
            caller = present;
        }

        /// <summary>The rows of each result, by id.</summary>
        public Dictionary<int, Row[]> CopyRows() =>
            entries.Where(entry => entry.Result != null).ToDictionary(entry => entry.Request.Id, entry => entry.Result.AllRows.ToArray());

        public SavedResults Save() => new SavedResults
        {
            Token = CopyToken(entry => entry.Result != null && !isOutdated),
            Rows = isOutdated ? new Dictionary<int, Row[]>() : CopyRows(),
            Queries = entries.ToDictionary(entry => entry.Request.Id, entry => entry.Result?.Query),
            Floors = Floors.Copy(),
            History = history,
            Caller = caller,
        };

        public void Restore(SavedResults saved)
        {
            Discard();
            history = history ?? saved.History;
            if (history != saved.History) return;
            if (!Fits(saved))
            {
                Floors.Raise(saved.Floors);
                Floors.Raise(saved.Token.Frontier);
                return;
            }
            Frontier.Become(saved.Token.Frontier);
            Floors.Become(saved.Floors);
            seal.Clear().Append(new ArraySegment<byte>(saved.Token.Seal));
            caller = caller ?? saved.Caller;
            foreach (var request in saved.Token.Subscriptions)
            {
                var entry = Find(request.Id);
                if (entry == null) entries.Add(entry = new Entry { Request = request, Intent = Intent.Unwanted });
                entry.Result = new Result(saved.Rows[request.Id]) { Query = saved.Queries[request.Id] };
                lastId = Math.Max(lastId, request.Id);
                foreach (var row in saved.Rows[request.Id]) changes.Add(new Change(request.Id, null, row));
                ReportChanges();
                if (!entry.WasReady) ReportReady(entry);
            }
            entries.Sort((one, other) => one.Request.Id.CompareTo(other.Request.Id));
        }

        /// <summary>Whether every subscription that has been ready, and was not given up, goes on from its result in this frame.</summary>
        public bool MissesNothingIn(Frame frame) =>
            entries.Where(entry => entry.WasReady && entry.Intent != Intent.Unwanted).All(entry =>
                entry.Intent == Intent.Wanted && entry.Result != null && !frame.Ended.Contains(entry.Request.Id)
                && !frame.Sections.Any(section => section.IsFresh && section.Subscription == entry.Request.Id));

        /// <summary>After an exception the rows are as they were, and the results must be discarded.</summary>
        public void Apply(Frame frame, Schema schema)
        {
            CheckEnd(frame);
            if (frame.Reset.HasValue) DropResults();
            foreach (var section in frame.Sections)
            {
                var replaced = section.IsFresh ? Find(section.Subscription) : null;
                if (replaced == null) continue;
                // Its last events may come before its snapshot.
                bool wasInToken = replaced.IsInToken;
                DropResult(replaced);
                replaced.IsListening = wasInToken;
            }
            try
            {
                foreach (var section in frame.Sections)
                {
                    var entry = Find(section.Subscription);
                    // A dropped result's snapshot may have crossed the request to end its subscription.
                    if (entry == null && section.Subscription <= lastId) continue;
                    if (entry == null || !entry.IsInToken && !section.IsFresh)
                        throw new ViolationException("S6: changes came without a snapshot, or for no subscription");
                    if (section.IsFresh) entry.Result = new Result { Query = schema.Query(entry.Request.Query) };
                    entry.IsListening &= !section.IsFresh;
                    var result = entry.Result ?? new Result();
                    result.Apply(section, Frontier, frame, schema, schema.Query(entry.Request.Query), changes);
                    if (entry.IsListening && result.AllRows.Any()) throw new ViolationException("S6: rows came without a snapshot");
                }
            }
            catch (ViolationException)
            {
                UndoChanges();
                throw;
            }
            ReportChanges();
            foreach (var section in frame.Sections)
                if (section.IsFresh && Find(section.Subscription) != null) ReportReady(Find(section.Subscription));
            EndSubscriptions(frame);
            Advance(frame);
        }

        void EndSubscriptions(Frame frame)
        {
            for (int i = 0; i < entries.Count; i++)
            {
                var entry = entries[i];
                if (entry.Intent != Intent.Failed && !frame.Ended.Contains(entry.Request.Id)) continue;
                bool hadResult = entry.Result != null;
                DropResult(entry);
                foreach (var section in frame.Sections) entry.IsListening |= section.Subscription == entry.Request.Id;
                ReportChanges();
                if (hadResult) events.Add(Event.Of(EventKind.Ended, null, entry.Request.Id));
                // One that is still wanted waits for its next snapshot, or to be told why it failed.
                if (entry.Intent != Intent.Wanted) entries.RemoveAt(i--);
            }
        }

        /// <summary>
        /// Whether the saved results are this player's, and each id means here what it meant there. A seal covers the player
        /// and all the ids together, so no part of a token that does not fit can be used.
        /// </summary>
        bool Fits(SavedResults saved)
        {
            if (saved.Caller.HasValue && caller.HasValue && saved.Caller != caller) return false;
            return saved.Token.Subscriptions.All(request => request.IsSameAs(Find(request.Id)?.Request ?? request));
        }

        void CheckEnd(Frame frame)
        {
            // A gateway that cannot believe a token does not know how far the client had got.
            if (frame.Reset == ResetReason.BadToken)
            {
                disbelieved.Become(Frontier);
                return;
            }
            CheckNotBehind(frame.Frontier);
            CheckNotBehind(frame.Left);
            for (int i = 0; i < Frontier.Count && !frame.Reset.HasValue; i++)
                if (!frame.EndIn(Frontier.ShardAt(i)).HasValue)
                    throw new ViolationException($"S2: the frame does not say where it ended in shard {Frontier.ShardAt(i)}");
        }

        void CheckNotBehind(Frontier end)
        {
            for (int i = 0; i < end.Count; i++)
            {
                int shard = end.ShardAt(i);
                long from = Frontier[shard] ?? (disbelieved[shard].HasValue ? 0 : Floors[shard] ?? 0);
                if (end.PositionAt(i) < from) throw new ViolationException($"S1: shard {shard} went back from {from} to {end.PositionAt(i)}");
            }
        }

        void Advance(Frame frame)
        {
            Floors.Raise(Frontier);
            Floors.Raise(frame.Left);
            for (int i = frame.Frontier.Count - 1; i >= 0; i--)
            {
                Floors.Remove(frame.Frontier.ShardAt(i));
                disbelieved.Remove(frame.Frontier.ShardAt(i));
            }
            Frontier.Become(frame.Frontier);
            seal.DropLast(frame.Seal.Count > FrontierTagBytes ? seal.Length : frame.Seal.Count).Append(frame.Seal);
            isOutdated = false;
        }

        Token CopyToken(Func<Entry, bool> isIncluded) => new Token
        {
            Subscriptions = entries.Where(isIncluded).Select(entry => entry.Request).ToList(),
            Frontier = Frontier.Copy(),
            Seal = seal.ToArray(),
        };

        void DropResults()
        {
            foreach (var entry in entries) DropResult(entry);
        }

        void DropResult(Entry entry)
        {
            entry.IsListening = false;
            if (entry.Result == null) return;
            foreach (var row in entry.Result.AllRows) changes.Add(new Change(entry.Request.Id, row, null));
            entry.Result = null;
        }

        void UndoChanges()
        {
            for (int i = changes.Count - 1; i >= 0; i--)
            {
                var entry = Find(changes[i].Subscription);
                entry.Result = entry.Result ?? new Result();
                entry.Result.Undo(changes[i]);
            }
            changes.Clear();
        }

        void ReportChanges()
        {
            foreach (var change in changes) events.Add(new Event { Kind = EventKind.Change, Change = change });
            changes.Clear();
        }

        void ReportReady(Entry entry)
        {
            if (entry.Intent != Intent.Wanted) return;
            if (entry.WasReady) events.Add(Event.Of(EventKind.Replaced, null, entry.Request.Id));
            entry.WasReady = true;
            events.Add(Event.Of(EventKind.Ready, null, entry.Request.Id));
        }

        Entry Find(int id)
        {
            foreach (var entry in entries)
                if (entry.Request.Id == id) return entry;
            return null;
        }
    }
}
