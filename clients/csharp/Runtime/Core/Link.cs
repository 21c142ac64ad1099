using System;
using System.Collections.Generic;
using System.Linq;

namespace ZoneDb
{
    /// <summary>The one socket on which the client has said hello.</summary>
    internal sealed class Connection
    {
        public int Socket;
        public string Url;
        public bool IsWelcomed;
        /// <summary>How much longer than an attempt its hello may take.</summary>
        public double SendingTime;
        /// <summary>The silence grace, or the time that its handshake took if that is longer, since a lost packet costs round trips too.</summary>
        public double Grace;
        public double LastHeard, LastPinged;
        /// <summary>When the client noticed its silence.</summary>
        public double? Suspected;
        /// <summary>Until when its link counts as slow.</summary>
        public double SlowUntil;
    }

    internal enum Due { Nothing, Connect, Suspect, GiveUpAttempt, GiveUpMove, GiveUp, Ping }

    /// <summary>
    /// The open connection, and when to replace it. A connection that has gone silent, or whose server is stopping, stays
    /// open while its replacement is dialled. If the server speaks again first, the attempts are cancelled and nothing is lost.
    /// </summary>
    internal sealed class Link
    {
        const double PingEvery = 10000;
        /// <summary>How long other gateways may go on sending clients to a dead one.</summary>
        const double Lease = 10000;
        /// <summary>A client that is evicted twice within this time is competing with live connections, and not with dead ones.</summary>
        const double EvictionsApart = 60000;
        const int SlowestLinkBytesASecond = 4096;
        /// <summary>How long a silent connection is kept beyond the silence limit by a client that dials nothing meanwhile.</summary>
        const double SilenceGrace = 500;
        /// <summary>After a handshake or a silence this long, the link counts as slow for a while, and more handshakes would only choke it.</summary>
        const double SlowLinkAfter = 700, SlowLinkFor = 10000;
        /// <summary>A move has no backoff, so a server that sends its clients away as soon as they come must not cause many.</summary>
        const double MovesApart = 1000;
        /// <summary>For this long after a move, a redirect is part of it. Gateways are still sharing out the stopped one's region.</summary>
        const double MoveSettles = 15000;
        /// <summary>How long a sign-in library may go on giving a stale credential, as after the device has slept.</summary>
        const double StaleCredentialFor = 60000;

        public readonly Attempts Attempts;
        public Connection Connection;
        public bool IsOnline;
        /// <summary>This holds from a server's request to go elsewhere until the next welcome. The application is told nothing meanwhile.</summary>
        public bool IsMoving;
        /// <summary>The last welcome named another history than the one before it.</summary>
        public bool HasChangedHistory;
        /// <summary>The driver gets a credential from the application for each round of attempts.</summary>
        public bool RenewsCredential;

        readonly Options options;
        int connections;
        double movedAt = double.NegativeInfinity, evictedAt = double.NegativeInfinity;
        bool isAwaitingCredential;
        /// <summary>Whether the client has been welcomed since it went online.</summary>
        bool wasWelcomed;
        /// <summary>When the first credential since then, or since the last welcome, was refused.</summary>
        double? firstRefused;

        public Link(Options options, Func<double> random, List<Effect> effects)
        {
            this.options = options;
            Attempts = new Attempts(options, random, effects);
        }

        /// <summary>The address of the open connection, or else of the latest attempt.</summary>
        public string Url => Connection?.Url ?? Attempts.LatestUrl;
        public bool IsOpen => Connection != null;
        public bool IsWelcomed => IsOpen && Connection.IsWelcomed;
        public bool IsDialling => Attempts.Pending.Count > 0;

        public void GoOnline(double now)
        {
            IsOnline = true;
            wasWelcomed = false;
            firstRefused = null;
            Connect(now);
        }

        public void Connect(double now) => Attempts.Start(now, Connection?.Url);

        /// <summary>A client that is sent to a gateway that has just failed it goes back to where it came from.</summary>
        public void Redirect(double now, string from, string to) =>
            Attempts.FollowRedirect(now, now - Attempts.FailedAt(now, to) < Lease ? from : to);

        /// <summary>Begins to replace the connection without telling the application. Returns false if that is not possible.</summary>
        public bool BeginMove(double now)
        {
            if (!IsWelcomed || IsMoving || now - movedAt < MovesApart || options.AttemptsAtOnce < 2) return false;
            IsMoving = true;
            movedAt = now;
            if (!IsDialling) Connect(now);
            return true;
        }

        /// <summary>Makes a redirect part of the last move. Returns false if there has been none lately, or if it has failed.</summary>
        public bool ContinueMove(double now)
        {
            if (!IsMoving && !(IsWelcomed && now - movedAt < MoveSettles)) return false;
            IsMoving = true;
            movedAt = now;
            return true;
        }

        /// <summary>The rest of the wait counts from now. So a client that was paused first reads what has come meanwhile.</summary>
        public void Suspect(double now)
        {
            Connection.Suspected = now;
            if (now >= Connection.SlowUntil && !IsDialling) Connect(now);
        }

        /// <summary>
        /// Makes an attempt's socket the connection, and returns that connection's number. A large token takes long to send
        /// on a slow link. The wait for it doubles with each failure in a row, so that a dead server is still given up soon.
        /// </summary>
        public int Open(double now, Attempt attempt, Token token)
        {
            int bytes = token == null ? 0 : token.Seal.Length + token.Subscriptions.Sum(request => request.Arguments.Length);
            int mostSeconds = (1 << Math.Min(Attempts.FailuresInARow, 16)) - 1;
            Connection = new Connection
            {
                Socket = attempt.Socket,
                Url = attempt.Url,
                SendingTime = 1000.0 * Math.Min(bytes / SlowestLinkBytesASecond, mostSeconds),
                SlowUntil = now - attempt.Started > SlowLinkAfter ? now + SlowLinkFor : now,
                Grace = Math.Max(SilenceGrace, now - attempt.Started),
                LastHeard = now,
                LastPinged = now,
            };
            return ++connections;
        }

        /// <summary>Notes an eviction, and returns whether it came soon after another.</summary>
        public bool IsEvictedAgain(double now)
        {
            bool isAgain = now - evictedAt < EvictionsApart;
            evictedAt = now;
            return isAgain;
        }

        /// <summary>
        /// Notes that a credential was refused, and returns whether no better one is to be expected.
        /// An application that has only just gone online is waiting for the verdict, and gets it sooner.
        /// </summary>
        public bool IsRefusedForGood(double now)
        {
            firstRefused = firstRefused ?? now;
            return !RenewsCredential || now - firstRefused.Value >= (wasWelcomed ? StaleCredentialFor : options.ConnectLimit);
        }

        /// <summary>Only a credential that has been accepted gets a place in the queue of logins.</summary>
        public void OnQueued() => firstRefused = null;

        public void OnWelcome()
        {
            wasWelcomed = true;
            firstRefused = null;
            Connection.IsWelcomed = true;
            IsMoving = HasChangedHistory = false;
            Attempts.FailuresInARow = 0;
        }

        public void OnHeard(double now)
        {
            if (Connection.Suspected.HasValue && !IsMoving)
            {
                Attempts.Cancel();
                Attempts.FailuresInARow = 0;
            }
            if (now - Connection.LastHeard > SlowLinkAfter) Connection.SlowUntil = now + SlowLinkFor;
            Connection.LastHeard = now;
            Connection.Suspected = null;
        }

        /// <summary>While the driver waits for a credential, it has dialled nobody, so no attempt is late. The connection still may be.</summary>
        public void SetAwaitingCredential(double now, bool isAwaiting)
        {
            if (isAwaitingCredential != isAwaiting) Attempts.Postpone(now, double.PositiveInfinity);
            isAwaitingCredential = isAwaiting;
        }

        /// <summary>The driver itself has been held up for this long, so that time counts against no server.</summary>
        public void ExcuseDelay(double now, double delay)
        {
            if (IsOpen) Connection.LastHeard = Math.Min(now, Connection.LastHeard + delay);
            if (IsOpen && Connection.Suspected.HasValue) Connection.Suspected = Math.Min(now, Connection.Suspected.Value + delay);
            Attempts.Postpone(now, delay);
        }

        /// <summary>The most urgent thing that is due.</summary>
        public Due TakeDue(double now)
        {
            var silence = IsOpen ? DueToSilence(now) : Due.Nothing;
            if (silence != Due.Nothing) return silence;
            if (IsMoving && !IsOpen && isAwaitingCredential && movedAt + options.ConnectLimit <= now) return Due.GiveUpMove;
            if (!isAwaitingCredential && IsDialling && Attempts.Pending[0].Started + Attempts.Limit <= now) return Due.GiveUpAttempt;
            if ((!isAwaitingCredential || !IsDialling) && Attempts.NextAt <= now) return Due.Connect;
            if (!IsOpen || now < Connection.LastPinged + PingEvery) return Due.Nothing;
            Connection.LastPinged = now;
            return Due.Ping;
        }

        Due DueToSilence(double now)
        {
            double giveUpAt, suspectAt = Connection.LastHeard + options.SilenceLimit;
            if (!IsWelcomed) giveUpAt = Connection.LastHeard + Attempts.Limit + Connection.SendingTime;
            else if (Connection.Suspected.HasValue)
            {
                double suspected = Connection.Suspected.Value;
                giveUpAt = suspected + (suspected < Connection.SlowUntil ? Connection.Grace : Attempts.Limit);
            }
            else if (options.AttemptsAtOnce < 2) giveUpAt = suspectAt + Connection.Grace;
            else return suspectAt <= now ? Due.Suspect : Due.Nothing;
            return giveUpAt <= now ? Due.GiveUp : Due.Nothing;
        }
    }
}
