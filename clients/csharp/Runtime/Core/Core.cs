using System;
using System.Collections.Generic;

namespace ZoneDb
{
    /// <summary>
    /// A client with no I/O: it takes messages, connection events and the time in milliseconds, and gives effects and events.
    /// It behaves as the Rust and TypeScript cores do, byte for byte, and all three replay clients/vectors.json.
    /// After each input a driver carries out every effect. It says nothing more of a socket once that is closed.
    /// </summary>
    internal sealed class Core
    {
        const int MessageLimitBytes = 1 << 30;
        static readonly int[] NoShards = new int[0];

        /// <summary>What a server last said as it ended a connection.</summary>
        public string LastGoodbye;
        public readonly List<Effect> Effects = new List<Effect>();
        public readonly List<Event> Events = new List<Event>();
        public readonly Link Link;
        public readonly CallQueue Calls;
        public readonly FrameStream Stream;
        /// <summary>What the last welcome said, with the latest schema. This is null before the first.</summary>
        public Welcome World;
        /// <summary>For the next connection. An empty one asks for a new guest.</summary>
        public string Credential = "";
        public int[] Stalled = NoShards;
        /// <summary>Its place in the queue of logins, or 0 if it is not in it.</summary>
        public int QueuePlace;
        /// <summary>Whether this connection began with a token, and has had no frame yet.</summary>
        public bool IsResuming;

        readonly Options options;
        readonly long session;
        readonly ServerMessage message = new ServerMessage();
        readonly Writer pieces = new Writer();
        /// <summary>A credential that is known to name the last welcome's caller.</summary>
        string acceptedCredential;
        /// <summary>The credential in this connection's hello.</summary>
        string offeredCredential = "";
        /// <summary>Like <see cref="IsResuming"/>, but also during a move.</summary>
        bool hasOfferedToken;
        double welcomedAt;
        /// <summary>The last connection's, until its server has proved that it issued the guest's credential.</summary>
        Vetting vetting;
        /// <summary>The one of the application's URLs by which the last connection has come, perhaps through redirects.</summary>
        string entry;
        /// <summary>Why the client went offline for good, until it goes online again.</summary>
        Refusal stopped;

        public Core(Options options, long session, Func<double> random)
        {
            this.options = options;
            this.session = session;
            Link = new Link(options, random, Effects);
            Calls = new CallQueue(options, Events);
            Stream = new FrameStream(Events);
        }

        public void GoOnline(double now)
        {
            if (Link.IsOnline) return;
            stopped = null;
            Link.GoOnline(now);
        }

        /// <summary>Keeps the token, the results and the unanswered calls.</summary>
        public void GoOffline(Disconnect why = Disconnect.Asked)
        {
            CloseAll(why);
            Link.IsOnline = false;
        }

        /// <summary>Goes offline, and ends the calls and each subscription that has never been ready. New ones fail too, until it goes online.</summary>
        public void Stop(Refusal error, Disconnect why = Disconnect.Asked)
        {
            GoOffline(why);
            stopped = error;
            Calls.GiveUpAll(error);
            foreach (int id in Stream.Awaited()) FailSubscription(id, error);
        }

        /// <summary>An empty credential is ignored, or a failure to get a JWT would make the player a new guest.</summary>
        public void RenewCredential(string credential)
        {
            if (!string.IsNullOrEmpty(credential)) Credential = credential;
        }

        /// <summary>Returns the call's number, which exactly one answer will bear.</summary>
        public long Call(double now, string name, byte[] arguments)
        {
            long number = Calls.Add(now, name, arguments);
            if (stopped != null) Calls.GiveUpAll(stopped);
            SendCalls(now);
            return number;
        }

        public int Subscribe(string query, byte[] arguments)
        {
            var request = Stream.Subscribe(query, arguments);
            Send(ClientMessage.Subscribe(request));
            if (stopped != null) FailSubscription(request.Id, stopped);
            return request.Id;
        }

        public void Unsubscribe(int id)
        {
            if (Stream.Unsubscribe(id)) Send(ClientMessage.Unsubscribe(id));
        }

        /// <summary>The socket becomes the connection, and all others are closed.</summary>
        public void OnOpen(double now, int socket)
        {
            var attempt = Link.Attempts.OnOpen(now, socket);
            if (attempt == null) return;
            if (Link.IsOpen) Leave(now, Disconnect.Silent);
            var requests = Stream.Reconcile();
            var token = Stream.MakeToken();
            hasOfferedToken = token != null;
            IsResuming = hasOfferedToken && !Link.IsMoving;
            offeredCredential = Credential;
            int connection = Link.Open(now, attempt, token);
            if (!attempt.IsRedirected) entry = attempt.Url;
            var guest = Guest.Parse(Credential);
            vetting = guest == null ? null : new Vetting(guest, session, attempt.IsRedirected, entry, options.Servers);
            if (vetting != null) Effects.Add(Effect.Send(vetting.Challenge()));
            Send(ClientMessage.Hello(guest?.Credential ?? Credential, session, connection, attempt.IsRedirected, World, Stream.Floors, Calls.Answered, token));
            foreach (var request in requests) Send(request);
            SendCalls(now);
        }

        /// <summary>A socket failed, or could not be opened.</summary>
        public void OnClosed(double now, int socket)
        {
            if (Link.IsOpen && socket == Link.Connection.Socket) Fail(now, Disconnect.Closed);
            else FailAttempt(now, socket, Disconnect.Closed);
        }

        /// <summary>Takes one message of the connection. The caller may use its memory again afterwards.</summary>
        public void OnBytes(double now, ArraySegment<byte> bytes)
        {
            if (!Link.IsOpen) return;
            Link.OnHeard(now);
            var reader = new Reader(bytes);
            do TakeMessage(now, ref reader);
            while (!reader.IsDone && Link.IsOpen);
            Calls.OnReceived(now, pieces.Length > 0);
        }

        void TakeMessage(double now, ref Reader reader)
        {
            int earlierEvents = Events.Count;
            try
            {
                message.DecodeNext(ref reader);
                OnMessage(now);
            }
            catch (ViolationException error)
            {
                // The results can no longer be trusted, so they are fetched afresh.
                Events.RemoveRange(earlierEvents, Events.Count - earlierEvents);
                Tell(EventKind.Violation, error);
                Stream.Discard();
                Fail(now, Disconnect.Violation);
            }
        }

        public void Poll(double now)
        {
            switch (Link.TakeDue(now))
            {
                case Due.Connect: Link.Connect(now); break;
                case Due.Suspect: Link.Suspect(now); break;
                case Due.GiveUp: Fail(now, Disconnect.Silent); break;
                case Due.Ping: Send(ClientMessage.Ping); break;
                case Due.GiveUpAttempt:
                    Link.Attempts.OnTimeout(now);
                    FailAttempt(now, Link.Attempts.Pending[0].Socket, Disconnect.Silent);
                    break;
                case Due.GiveUpMove:
                    Link.IsMoving = false;
                    Tell(EventKind.Disconnected, Disconnect.Silent);
                    break;
            }
            Calls.GiveUpExpired(now);
            SendCalls(now);
            if (Calls.TakePing(now)) Send(ClientMessage.Ping);
        }

        void OnMessage(double now)
        {
            switch (message.Kind)
            {
                case ServerMessageKind.Frame: OnFrame(message.Frame); break;
                case ServerMessageKind.Welcome: OnWelcome(now, message.Welcome); break;
                case ServerMessageKind.SubscriptionFailed: FailSubscription(message.Subscription, message.Error); break;
                case ServerMessageKind.Goodbye:
                    if (message.Error.Code == ErrorCode.Proof && vetting != null && vetting.IsPending) OnProofs(now, message.Error.Message);
                    else OnGoodbye(now, vetting?.Interpret(message.Error) ?? message.Error);
                    break;
                case ServerMessageKind.Piece:
                case ServerMessageKind.DeflatedPiece: OnPiece(now); break;
                case ServerMessageKind.Answer:
                    Calls.OnAnswer(now, message.CallNumber, message.Answer);
                    SendCalls(now);
                    break;
                case ServerMessageKind.Game:
                    if (World == null) break;
                    World.GameVersion = message.GameVersion;
                    World.Schema = message.Schema;
                    Tell(EventKind.Game);
                    break;
                case ServerMessageKind.Stalled:
                    Stalled = message.Shards;
                    Tell(EventKind.Stalled, Stalled);
                    break;
                case ServerMessageKind.Queued: OnQueued(message.Place); break;
                case ServerMessageKind.Redirect: OnRedirect(now, message.Url); break;
            }
        }

        /// <summary>A server that fails is left to say whether it is another world, or a gateway that only lacks this world's secret.</summary>
        void OnProofs(double now, string proofs)
        {
            Refusal refusal;
            if (!vetting.OnProofs(proofs, out refusal))
            {
                if (refusal != null) OnGoodbye(now, refusal);
                else Effects.Add(Effect.Send(vetting.Unsigned()));
                return;
            }
            var held = vetting.Held;
            vetting = null;
            held.ForEach(Send);
            SendCalls(now);
        }

        /// <summary>A move that ends in the queue has failed, since the client may be without a stream for long.</summary>
        void OnQueued(int place)
        {
            if (Link.IsWelcomed) return;
            if (Link.IsMoving) Tell(EventKind.Disconnected, Disconnect.Closed);
            Link.IsMoving = false;
            Link.OnQueued();
            SetQueuePlace(place);
        }

        void SetQueuePlace(int place)
        {
            if (place != QueuePlace) Events.Add(Event.Of(EventKind.Queued, null, place));
            QueuePlace = place;
        }

        void OnFrame(Frame frame)
        {
            if (World == null) throw new ViolationException();
            if (frame.Reset.HasValue) Tell(EventKind.Reset, frame.Reset.Value);
            else if (IsResuming && Stream.MissesNothingIn(frame)) Tell(EventKind.Resumed);
            IsResuming = hasOfferedToken = false;
            Stream.Apply(frame, World.Schema);
            Tell(EventKind.Frame);
        }

        void OnWelcome(double now, Welcome welcome)
        {
            var before = World ?? welcome;
            welcome.Schema = welcome.Schema ?? before.Schema;
            string offered = offeredCredential, kept = Vetting.Accepted(offered, welcome, options.Servers);
            if (welcome.Schema == null || vetting != null || kept == null) throw new ViolationException();
            SetQueuePlace(0);
            World = welcome;
            welcomedAt = now;
            Stream.SetHistory(welcome.History);
            Stream.SetCaller(welcome.Caller);
            if (before.Caller != welcome.Caller)
            {
                Calls.GiveUpAll(new Refusal(ErrorCode.Unauthorized, "the credential came to name another player before the call was sent"));
                Tell(EventKind.Caller);
            }
            acceptedCredential = offeredCredential = kept;
            if (kept != offered) Credential = kept;
            if (kept != offered && (before != welcome || offered != "")) Tell(EventKind.Credential);
            if (before.History != welcome.History)
            {
                ChangeHistory(now, before.Schema, welcome.Schema);
                return;
            }
            if (!Link.IsMoving) Tell(EventKind.Connected);
            Link.OnWelcome();
            if (before.GameVersion != welcome.GameVersion) Tell(EventKind.Game);
            SendCalls(now);
        }

        /// <summary>All that this connection has carried has the ids of the last history, so the client begins again on another.</summary>
        void ChangeHistory(double now, Schema from, Schema to)
        {
            var error = new Refusal(ErrorCode.BadArguments, "the world was replaced by one that lacks one of these arguments");
            Calls.Answered.Clear();
            Calls.Renumber(new Renumbering(from.Calls, to.Calls), error);
            foreach (int id in Stream.Renumber(new Renumbering(from.Queries, to.Queries))) FailSubscription(id, error);
            Tell(EventKind.Game);
            // Two worlds may be taking turns at this address, so only the first change in a row goes without backoff.
            if (Link.HasChangedHistory) Fail(now, Disconnect.Redirected);
            else Redirect(now, Link.Url);
            Link.HasChangedHistory = true;
        }

        void OnRedirect(double now, string to)
        {
            string from = Link.Url;
            if (Link.ContinueMove(now)) Close();
            else CloseAll(Disconnect.Redirected);
            Link.Redirect(now, from, to);
        }

        void Redirect(double now, string to)
        {
            string from = Link.Url;
            CloseAll(Disconnect.Redirected);
            Link.Redirect(now, from, to);
        }

        void OnGoodbye(double now, Refusal error)
        {
            LastGoodbye = error.Message;
            if (error.Code == ErrorCode.Unavailable && Link.BeginMove(now)) return;
            bool isFinal = error.Code == ErrorCode.Limit
                ? Link.IsWelcomed && Link.IsEvictedAgain(now)
                : error.Code == ErrorCode.Protocol || error.Code == ErrorCode.Forbidden;
            // The last player's token may be too large for this one. The next hello goes without it.
            if (error.Code == ErrorCode.Protocol && hasOfferedToken && Stream.MakeToken() == null) isFinal = false;
            if (error.Code == ErrorCode.Unauthorized) isFinal = Link.IsRefusedForGood(now);
            if (isFinal)
            {
                Stop(error, Disconnect.Goodbye);
                Tell(EventKind.Stopped, error);
            }
            else Fail(now, Disconnect.Goodbye);
        }

        void OnPiece(double now)
        {
            if (message.Piece.Count > MessageLimitBytes - pieces.Length) throw new ViolationException();
            pieces.Append(message.Piece);
            if (!message.IsLastPiece) return;
            bool isDeflated = message.Kind == ServerMessageKind.DeflatedPiece;
            message.Decode(isDeflated ? ServerMessage.Inflate(pieces.Written, MessageLimitBytes) : pieces.Written);
            pieces.Clear();
            if (message.Kind >= ServerMessageKind.Piece) throw new ViolationException();
            OnMessage(now);
        }

        void FailSubscription(int id, Refusal error)
        {
            if (Stream.OnFailed(id)) Events.Add(Event.Of(EventKind.Failed, error, id));
        }

        void Tell(EventKind kind, object detail = null) => Events.Add(Event.Of(kind, detail));

        void Send(byte[] bytes)
        {
            if (!Link.IsOpen) return;
            if (vetting != null) vetting.Held.Add(bytes);
            else Effects.Add(Effect.Send(bytes));
        }

        /// <summary>
        /// A call that may be sent again need not wait for the welcome, which saves a reconnect a round trip.
        /// But only the welcome says whom a new credential names, and a call must not run as another player.
        /// A call that may not be sent again waits for the end of a move, or its answer could be lost.
        /// </summary>
        void SendCalls(double now)
        {
            bool mayGoEarly = options.Resend && offeredCredential == acceptedCredential && vetting == null;
            bool isSettled = Link.IsWelcomed && !Link.IsMoving;
            if (World != null && (isSettled || (Link.IsOpen && mayGoEarly)))
                Calls.Send(now, World.Time + (long)Math.Round((now - welcomedAt) * 1000), World, Effects);
        }

        /// <summary>The open connection has failed. Attempts that are under way go on, and so does a move.</summary>
        void Fail(double now, Disconnect why)
        {
            if (!Link.IsDialling)
            {
                Link.IsMoving = false;
                Link.Attempts.BackOff(now);
            }
            Leave(now, why);
        }

        void FailAttempt(double now, int socket, Disconnect why)
        {
            if (!Link.Attempts.OnFailed(now, socket, Link.Connection?.Url)) return;
            Link.Attempts.BackOff(now);
            if (Link.IsOpen) return;
            Link.IsMoving = false;
            Tell(EventKind.Disconnected, why);
        }

        /// <summary>Closes the open connection, and remembers to try other addresses before its own.</summary>
        void Leave(double now, Disconnect why)
        {
            if (!Link.IsMoving) Tell(EventKind.Disconnected, why);
            Link.Attempts.NoteFailure(now, Link.Url);
            Close();
        }

        /// <summary>Closes every socket, through no fault of its server.</summary>
        void CloseAll(Disconnect why)
        {
            if (Link.IsOpen || Link.IsDialling) Tell(EventKind.Disconnected, why);
            Link.IsMoving = false;
            Link.Attempts.Cancel();
            Close();
        }

        void Close()
        {
            if (!Link.IsOpen) return;
            Effects.Add(Effect.Close(Link.Connection.Socket));
            Link.Connection = null;
            Calls.OnDisconnect();
            message.BeginConnection();
            pieces.Clear();
            SetQueuePlace(0);
            // An application that hears of no disconnection must be told that the stall is over.
            if (Stalled.Length > 0 && Link.IsMoving) Tell(EventKind.Stalled, NoShards);
            Stalled = NoShards;
        }
    }
}
