using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Threading.Tasks;

namespace ZoneDb
{
    /// <summary>Gives a core its sockets, its credentials and the time. All of it runs on the game's thread.</summary>
    internal sealed class Driver
    {
        const string Subprotocol = "zonedb.v3.binary";
        /// <summary>Only this much of a gap between updates, in milliseconds, counts against a server. For the rest the game was busy or asleep.</summary>
        const double LateAfter = 250;
        /// <summary>A token function that has not answered is asked again this often. The first answer to come is used.</summary>
        const double AskAgainEvery = 5000;

        /// <summary>A socket that the core has asked for, and that has not been reported open.</summary>
        sealed class Dial
        {
            public int Id;
            public string Url;
            /// <summary>This is null until the next update, and for as long as the credential takes.</summary>
            public ISocket Socket;
            public bool NeedsCredential;
        }

        readonly Core core;
        readonly Options options;
        readonly Action tellEvents;
        readonly Stopwatch clock = Stopwatch.StartNew();
        readonly List<Dial> dials = new List<Dial>();
        readonly List<Task<string>> tokenRequests = new List<Task<string>>();
        ISocket connection;
        int connectionId;
        double lastUpdate, askAgainAt;

        public Driver(Core core, Options options, Action tellEvents)
        {
            this.core = core;
            this.options = options;
            this.tellEvents = tellEvents;
            core.Link.RenewsCredential = options.GetToken != null;
        }

        public double Now => options.Clock?.Invoke() ?? clock.Elapsed.TotalMilliseconds;

        /// <summary>The time up to the start of the latest update, less all that counts against no server.</summary>
        public double AttentiveTime { get; private set; }

        public void Update()
        {
            double now = Now, gap = now - lastUpdate;
            // Some of every gap counts, or a game whose updates are always late would never give a server up.
            if (gap > LateAfter) core.Link.ExcuseDelay(now, gap - LateAfter);
            AttentiveTime += Math.Min(gap, LateAfter);
            lastUpdate = now;
            React();
            Receive();
            // The sockets were looked at as of the update's start, so time that callbacks have taken since is not silence.
            if (AdvanceDials()) return;
            core.Poll(lastUpdate);
            React();
        }

        /// <summary>Carries out the core's effects. It runs none of the application's callbacks.</summary>
        public void Perform()
        {
            foreach (var effect in core.Effects)
            {
                if (effect.Kind == EffectKind.Send) connection.Send(effect.Message);
                else if (effect.Kind == EffectKind.Close) Close(effect.Socket);
                else
                {
                    // Attempts that run side by side share one credential.
                    bool needsCredential = options.GetToken != null && dials.Count == 0;
                    dials.Add(new Dial { Id = effect.Socket, Url = effect.Url, NeedsCredential = needsCredential });
                }
            }
            core.Effects.Clear();
        }

        /// <summary>Events are told after each message, so that callbacks see the results as of their own frame.</summary>
        void React()
        {
            Perform();
            tellEvents();
        }

        void Receive()
        {
            var socket = connection;
            if (socket == null) return;
            // The state is read first, so that a goodbye that comes just before the close is not missed.
            bool isClosed = socket.State == SocketState.Closed;
            ArraySegment<byte> message;
            while (socket == connection && socket.TryReceive(out message))
            {
                core.OnBytes(Now, message);
                React();
            }
            if (isClosed && socket == connection) OnClosed(connectionId);
        }

        /// <summary>Returns whether a socket opened or failed. That changes the list, so the others wait for the next update.</summary>
        bool AdvanceDials()
        {
            for (int i = 0; i < dials.Count; i++)
            {
                var dial = dials[i];
                if (dial.Socket == null)
                {
                    if (TryStart(dial)) continue;
                    OnClosed(dial.Id);
                    return true;
                }
                var state = dial.Socket.State;
                if (state == SocketState.Opening) continue;
                if (state == SocketState.Open) OnOpen(dial);
                else
                {
                    LastError = dial.Socket.Error;
                    OnClosed(dial.Id);
                }
                return true;
            }
            return false;
        }

        /// <summary>Why the latest attempt to connect failed, if that is known.</summary>
        public Exception LastError { get; private set; }

        /// <summary>Opens the socket, unless it must still wait for its credential. Returns false if either has failed.</summary>
        bool TryStart(Dial dial)
        {
            try
            {
                if (dial.NeedsCredential && !TryRenewCredential() || !dials.Contains(dial)) return true;
                // A hello without a credential would make a new guest, whom no storage keeps.
                if (options.GetToken != null && core.Credential == "") throw new InvalidOperationException("GetToken has given no credential");
                dial.Socket = options.Transport.Open(dial.Url, Subprotocol);
                return true;
            }
            catch (Exception error)
            {
                options.OnError(LastError = error);
                return false;
            }
        }

        /// <summary>The time that the application takes does not count against the server, which has not been dialled yet.</summary>
        bool TryRenewCredential()
        {
            core.Link.SetAwaitingCredential(Now, true);
            if (tokenRequests.Count == 0 || Now >= askAgainAt)
            {
                askAgainAt = Now + AskAgainEvery;
                tokenRequests.Add(options.GetToken() ?? Task.FromResult(""));
            }
            var answered = tokenRequests.Find(request => request.IsCompleted);
            if (answered == null) return false;
            StopAsking();
            core.RenewCredential(answered.GetAwaiter().GetResult());
            return true;
        }

        void StopAsking()
        {
            tokenRequests.Clear();
            core.Link.SetAwaitingCredential(Now, false);
        }

        void OnOpen(Dial dial)
        {
            dials.Remove(dial);
            connection?.Dispose();
            connection = dial.Socket;
            connectionId = dial.Id;
            core.OnOpen(Now, dial.Id);
            React();
        }

        void OnClosed(int id)
        {
            core.OnClosed(Now, id);
            React();
        }

        void Close(int id)
        {
            if (id == connectionId)
            {
                connection.Dispose();
                connection = null;
            }
            var dial = dials.Find(each => each.Id == id);
            if (dial == null) return;
            dials.Remove(dial);
            dial.Socket?.Dispose();
            if (dial.NeedsCredential) StopAsking();
        }
    }
}
