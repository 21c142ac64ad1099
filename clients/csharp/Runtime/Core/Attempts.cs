using System;
using System.Collections.Generic;
using System.Linq;

namespace ZoneDb
{
    /// <summary>A socket that has not opened yet.</summary>
    internal sealed class Attempt
    {
        public int Socket;
        public string Url;
        public bool IsRedirected;
        public double Started;
    }

    /// <summary>
    /// Decides which addresses to try, and when. A round starts one attempt, and adds another whenever the last has been
    /// slow, as Happy Eyeballs does (RFC 8305). The first socket to open wins. If all of them fail, the client backs off.
    /// A slow path looks like a dead server, so the time that an attempt may take follows the path, as TCP's timeout does.
    /// </summary>
    internal sealed class Attempts
    {
        /// <summary>The least time that an attempt has to itself before the next one is started beside it.</summary>
        const double LeastStagger = 250;
        /// <summary>
        /// The same, until the client knows how long a handshake takes on its path.
        /// It also holds while the client has no connection. Many others may then have lost theirs too, and each further
        /// socket takes time from their handshakes.
        /// </summary>
        const double FirstStagger = 500;
        /// <summary>For this long after a failure, an address is tried only after the others.</summary>
        const double FailuresRemembered = 60000;
        /// <summary>An attempt gets at most this many times the connect limit.</summary>
        const double LimitGrowthMax = 4;

        /// <summary>Oldest first.</summary>
        public readonly List<Attempt> Pending = new List<Attempt>();
        /// <summary>When the next attempt is due. It begins a new round if none is pending.</summary>
        public double NextAt = double.PositiveInfinity;
        /// <summary>How many rounds and connections have failed since the last welcome.</summary>
        public int FailuresInARow;
        public int LatestSocket;
        public string LatestUrl = "";

        readonly Options options;
        readonly Func<double> random;
        readonly List<Effect> effects;
        /// <summary>Each address that has failed lately, and when it last did.</summary>
        readonly Dictionary<string, double> failures = new Dictionary<string, double>();
        int leftInRound;
        double stagger = FirstStagger;
        /// <summary>How long an attempt may need on this path, going by those that have opened or timed out.</summary>
        double needed;

        public Attempts(Options options, Func<double> random, List<Effect> effects)
        {
            this.options = options;
            this.random = random;
            this.effects = effects;
        }

        /// <summary>How long a socket may take to open.</summary>
        public double Limit => Math.Min(Math.Max(needed, options.ConnectLimit), options.ConnectLimit * LimitGrowthMax);

        /// <summary>
        /// Starts an attempt at the most promising address: one that has no socket yet and has not failed, or else the one
        /// that failed longest ago. <paramref name="open"/> is the address of the connection that is to be replaced.
        /// </summary>
        public void Start(double now, string open)
        {
            var choices = LeastBy(LeastBy(options.Servers, url => SocketsTo(url, open)), url => FailedAt(now, url));
            int whole = HasLongList ? options.Servers.Length : options.AttemptsAtOnce;
            leftInRound = Math.Max(0, (leftInRound > 0 ? leftInRound : whole) - 1);
            if (open == null) stagger = Math.Max(stagger, FirstStagger);
            Dial(now, choices[(int)(random() * choices.Length)], false);
            ScheduleNext(now);
        }

        /// <summary>Starts a round whose only attempt goes where a redirect has pointed.</summary>
        public void FollowRedirect(double now, string url)
        {
            Cancel();
            Dial(now, url, true);
        }

        /// <summary>Ends the round with this socket as its winner. Returns null if the socket is not pending.</summary>
        public Attempt OnOpen(double now, int socket)
        {
            int index = Pending.FindIndex(attempt => attempt.Socket == socket);
            if (index < 0) return null;
            var winner = Pending[index];
            Pending.RemoveAt(index);
            foreach (var overtaken in Pending.Take(index)) NoteFailure(now, overtaken.Url);
            Cancel();
            // On a slow path every attempt is slow, and a second one would only cost the servers a handshake.
            stagger = Math.Max(LeastStagger, (now - winner.Started) * 1.5);
            needed = (now - winner.Started) * 3;
            LatestUrl = winner.Url;
            return winner;
        }

        /// <summary>
        /// Doubles the limit, because the oldest attempt has reached it. If the limit grows, that attempt had less time
        /// than the others will, so a round that goes on may start another in its place.
        /// </summary>
        public void OnTimeout(double now)
        {
            double limit = Limit;
            needed = limit * 2;
            if (Limit == limit || Pending.Count < 2) return;
            leftInRound++;
            NextAt = Math.Min(NextAt, now + options.ConnectLimit / 2);
        }

        /// <summary>
        /// Ends a pending attempt, and goes straight on to an address that has not failed, if the round has room.
        /// Returns whether the whole round has now failed.
        /// </summary>
        public bool OnFailed(double now, int socket, string open)
        {
            var failed = Pending.Find(attempt => attempt.Socket == socket);
            if (failed == null) return false;
            Pending.Remove(failed);
            effects.Add(Effect.Close(socket));
            NoteFailure(now, failed.Url);
            bool hasUntried = options.Servers.Any(url => double.IsNegativeInfinity(FailedAt(now, url)) && SocketsTo(url, open) == 0);
            if (leftInRound > 0 && hasUntried) Start(now, open);
            return Pending.Count == 0;
        }

        /// <summary>Ends the round, or the wait for the next one.</summary>
        public void Cancel()
        {
            foreach (var attempt in Pending) effects.Add(Effect.Close(attempt.Socket));
            Pending.Clear();
            leftInRound = 0;
            NextAt = double.PositiveInfinity;
        }

        /// <summary>Schedules the next round, when no attempt is pending.</summary>
        public void BackOff(double now)
        {
            double least = options.BackoffLeast, most = options.BackoffMost;
            double grown = Math.Min(most * (1 << Math.Min(FailuresInARow++, 16)), options.BackoffLimit);
            leftInRound = 0;
            NextAt = now + least + random() * (Math.Max(grown, most) - least);
        }

        public void NoteFailure(double now, string url)
        {
            foreach (var old in failures.Where(failure => now - failure.Value >= FailuresRemembered).ToList()) failures.Remove(old.Key);
            failures[url] = now;
        }

        /// <summary>When this address last failed, or negative infinity if that is not remembered.</summary>
        public double FailedAt(double now, string url)
        {
            double at;
            return failures.TryGetValue(url, out at) && now - at < FailuresRemembered ? at : double.NegativeInfinity;
        }

        /// <summary>Gives the pending attempts this much more time, and at most their whole time again.</summary>
        public void Postpone(double now, double delay)
        {
            foreach (var attempt in Pending) attempt.Started = Math.Min(now, attempt.Started + delay);
            if (Pending.Count > 0) ScheduleNext(Pending[Pending.Count - 1].Started);
        }

        /// <summary>Whether a round needs more attempts than usual, to have one for each address.</summary>
        bool HasLongList => options.AttemptsAtOnce > 1 && options.Servers.Length > options.AttemptsAtOnce;

        int SocketsTo(string url, string open) => Pending.Count(attempt => attempt.Url == url) + (url == open ? 1 : 0);

        void Dial(double now, string url, bool isRedirected)
        {
            LatestUrl = url;
            effects.Add(Effect.Connect(++LatestSocket, url));
            Pending.Add(new Attempt { Socket = LatestSocket, Url = url, IsRedirected = isRedirected, Started = now });
        }

        /// <summary>
        /// The wait doubles with each pending attempt, since they may be slow because the servers have too many handshakes.
        /// A longer limit must not slow the search of a long list of addresses.
        /// </summary>
        void ScheduleNext(double now)
        {
            double limit = HasLongList && Pending.Count > 1 ? options.ConnectLimit : Limit;
            double wait = Math.Min(stagger * Math.Pow(2, Pending.Count - 1), limit / 2);
            NextAt = leftInRound > 0 ? now + wait : double.PositiveInfinity;
        }

        static string[] LeastBy(string[] urls, Func<string, double> measure)
        {
            double least = urls.Min(measure);
            return urls.Where(url => measure(url) == least).ToArray();
        }
    }
}
