using System;
using System.Collections.Generic;

namespace ZoneDb
{
    /// <summary>
    /// Calls, from when they are made until their one answer, by the rules of section 3 of docs/protocol.md. Every attempt
    /// at a call has the same number and birth, attempts go out in the order of their numbers, and no call is born before
    /// an earlier one that may yet run. A call ends as refused only if no attempt can have run.
    /// </summary>
    internal sealed class CallQueue
    {
        /// <summary>A row remembers this many outcomes, so a call waits once so many have followed its row's oldest unanswered one.</summary>
        const int Window = 1024;
        /// <summary>In microseconds. Births do not go back when the next gateway's clock is behind by less than this.</summary>
        const long ClocksDifferBy = 20000000;
        /// <summary>Stands for the row of a call that the schema cannot place, which may be any row.</summary>
        const long UnknownRow = -1;

        sealed class Unanswered
        {
            public string Name;
            public byte[] Arguments;
            /// <summary>These two are fixed when the call is first sent.</summary>
            public long Born, Row = UnknownRow;
            public int Attempts;
            /// <summary>When its latest attempt was sent.</summary>
            public double Sent;
            /// <summary>It is given up once the excused time has passed after this.</summary>
            public double Expires;
        }

        /// <summary>The highest position at which each shard has answered.</summary>
        public readonly Frontier Answered = new Frontier();

        readonly Options options;
        readonly List<Event> events;
        readonly Dictionary<long, Unanswered> unanswered = new Dictionary<long, Unanswered>();
        /// <summary>For each row, the numbers of the calls that have been sent to it, from its oldest unanswered call on.</summary>
        readonly Dictionary<long, Queue<long>> windows = new Dictionary<long, Queue<long>>();
        /// <summary>The range of numbers that holds every unanswered call. It is empty if there is none.</summary>
        long oldest = 1, newest;
        /// <summary>The calls up to this number have been sent on the present connection.</summary>
        long sentThrough;
        CallEncoder encoder;
        long lastBorn, latestUnknownBorn;
        /// <summary>The last birth that a gateway has refused. New calls wait for those that have it, or each would pass it on to the next.</summary>
        long refusedBorn;
        /// <summary>All the time that long messages have taken to arrive. It counts against no call.</summary>
        double excused;
        /// <summary>When the latest part of an unfinished message came.</summary>
        double? lastPart;
        LossProbe probe = new LossProbe();

        public CallQueue(Options options, List<Event> events)
        {
            this.options = options;
            this.events = events;
        }

        public long Add(double now, string name, byte[] arguments)
        {
            if (unanswered.Count >= options.UnansweredLimit) throw new Refusal(ErrorCode.Limit, "too many calls are unanswered");
            unanswered[++newest] = new Unanswered { Name = name, Arguments = arguments, Expires = now - excused + options.CallLimit };
            return newest;
        }

        /// <summary>Sends the calls that this connection has not carried, in order, up to the first whose row's window is full.</summary>
        public void Send(double now, long gatewayTime, Welcome world, List<Effect> effects)
        {
            if (unanswered.Count == 0) return;
            lastBorn = NextBirth(gatewayTime);
            bool awaitsEarlierBirth = lastBorn == refusedBorn && lastBorn > latestUnknownBorn && lastBorn - gatewayTime >= ClocksDifferBy;
            for (long number = Math.Max(oldest, sentThrough + 1); number <= newest; number++)
            {
                Unanswered call;
                if (!unanswered.TryGetValue(number, out call)) continue;
                if (call.Attempts == 0)
                {
                    if (awaitsEarlierBirth) return;
                    call.Row = world.Schema.RowOfCall(world.Caller, call.Name, call.Arguments) ?? UnknownRow;
                    var window = WindowOf(call.Row);
                    if (window.Count >= Window) return;
                    window.Enqueue(number);
                    call.Born = lastBorn;
                }
                long settledBelow = call.Row == UnknownRow ? oldest : Math.Min(OldestIn(call.Row), OldestIn(UnknownRow));
                sentThrough = number;
                call.Attempts++;
                call.Sent = now;
                effects.Add(Effect.Send(encoder.Encode(number, call.Name, call.Arguments, settledBelow, call.Born)));
            }
        }

        public void OnAnswer(double now, long number, Answer answer)
        {
            if (answer.Outcome != Outcome.Refused && answer.Outcome != Outcome.Unknown) Answered.Raise(answer.Shard, answer.Position);
            Unanswered call;
            if (!unanswered.TryGetValue(number, out call)) return;
            probe.OnAnswer(now - call.Sent);
            if (answer.Outcome == Outcome.Refused && answer.Error.Code == ErrorCode.Clock) refusedBorn = call.Born;
            // A refusal ends a call, so any earlier attempt went unanswered, and may have run.
            End(number, answer.Outcome == Outcome.Refused && call.Attempts > 1 ? Answer.Unknown : answer);
        }

        public void OnDisconnect()
        {
            sentThrough = 0;
            lastPart = null;
            probe = new LossProbe();
            encoder = new CallEncoder();
            while (!options.Resend && unanswered.Count > 0 && unanswered[oldest].Attempts > 0) End(oldest, Answer.Unknown);
        }

        public void OnReceived(double now, bool isMidMessage)
        {
            excused += now - (lastPart ?? now);
            lastPart = isMidMessage ? now : (double?)null;
        }

        /// <summary>Only the last call that was sent needs a ping, and only if the server has answered all earlier ones.</summary>
        public bool TakePing(double now) => oldest == sentThrough && probe.TakePing(now - unanswered[oldest].Sent);

        public void GiveUpExpired(double now)
        {
            while (unanswered.Count > 0 && unanswered[oldest].Expires + excused <= now)
                GiveUpOldest(new Refusal(ErrorCode.Unavailable, "no server could be reached"));
        }

        /// <summary>Ends every call. Those that were never sent are refused with <paramref name="why"/>.</summary>
        public void GiveUpAll(Refusal why)
        {
            while (unanswered.Count > 0) GiveUpOldest(why);
        }

        /// <summary>Gives all arguments the ids of another history, and ends the calls that cannot have them with <paramref name="why"/>.</summary>
        public void Renumber(Renumbering renumbering, Refusal why)
        {
            windows.Clear();
            for (long number = oldest; number <= newest; number++)
            {
                Unanswered call;
                if (!unanswered.TryGetValue(number, out call)) continue;
                // Tables have other ids too, so the rows of the calls that have been sent are no longer known.
                call.Row = UnknownRow;
                call.Arguments = renumbering.Apply(call.Name, call.Arguments);
                if (call.Arguments == null) End(number, call.Attempts > 0 ? Answer.Unknown : Answer.Refused(why));
                else if (call.Attempts > 0) WindowOf(UnknownRow).Enqueue(number);
            }
        }

        Queue<long> WindowOf(long row)
        {
            Queue<long> window;
            return windows.TryGetValue(row, out window) ? window : windows[row] = new Queue<long>();
        }

        void GiveUpOldest(Refusal why) => End(oldest, unanswered[oldest].Attempts > 0 ? Answer.Unknown : Answer.Refused(why));

        long OldestIn(long row)
        {
            Queue<long> window;
            return windows.TryGetValue(row, out window) ? window.Peek() : long.MaxValue;
        }

        long NextBirth(long reckoned)
        {
            if (lastBorn - reckoned < ClocksDifferBy) return Math.Max(lastBorn, reckoned);
            long latest = Math.Max(reckoned, latestUnknownBorn);
            foreach (var call in unanswered.Values) latest = Math.Max(latest, call.Born);
            return latest;
        }

        void End(long number, Answer answer)
        {
            var call = unanswered[number];
            if (answer.Outcome == Outcome.Unknown) latestUnknownBorn = Math.Max(latestUnknownBorn, call.Born);
            unanswered.Remove(number);
            while (oldest <= newest && !unanswered.ContainsKey(oldest)) oldest++;
            Queue<long> window;
            if (windows.TryGetValue(call.Row, out window))
            {
                while (window.Count > 0 && !unanswered.ContainsKey(window.Peek())) window.Dequeue();
                if (window.Count == 0) windows.Remove(call.Row);
            }
            events.Add(Event.Of(EventKind.Answer, answer, number));
        }
    }
}
