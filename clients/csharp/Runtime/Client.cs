using System;
using System.Collections.Generic;
using System.Runtime.CompilerServices;
using System.Security.Cryptography;

[assembly: InternalsVisibleTo("ZoneDb.Tests")]

namespace ZoneDb
{
    /// <summary>The state of a client's connection. The rows are true in every state, though they may be old.</summary>
    public enum ClientState
    {
        Offline,
        Connecting,
        /// <summary>It has reconnected, and is waiting for what it missed.</summary>
        Resuming,
        Live,
        /// <summary>It is connected, but is waiting for a zone that is down.</summary>
        Stalled,
    }

    /// <summary>
    /// One player's calls and live queries, over a connection that mends itself. Use a client from one thread, and call
    /// <see cref="Update"/> once a frame. Callbacks run only inside that method and <see cref="Dispose"/>.
    /// </summary>
    public sealed class Client : IDisposable
    {
        internal readonly Action<Exception> OnError;
        readonly Options options;
        readonly Core core;
        readonly Driver driver;
        readonly Guests guests;
        readonly Dictionary<int, Subscription> subscriptions = new Dictionary<int, Subscription>();
        /// <summary>The subscriptions that were given up or have failed, and whose listeners may have more to hear.</summary>
        readonly List<int> ending = new List<int>();
        readonly Dictionary<long, PendingCall> calls = new Dictionary<long, PendingCall>();
        /// <summary>Calls that are refused without being sent are numbered downwards from 0, so that their answers are told like any other.</summary>
        long lastUnsentCall;
        /// <summary>Why the player cannot be a stored guest that is, or may be, of this world.</summary>
        Refusal doubt;
        ClientState lastState;
        double firstWelcomeDue;
        bool wasWelcomed, isUpdating, isDisposed;

        Listeners<Client> welcomed, resumed;
        Listeners<ClientState> stateChanged;
        Listeners<int> queued;
        Listeners<Frontier> frameApplied;
        Listeners<ResetReason> reset;
        Listeners<Schema> gameChanged;
        Listeners<long> callerChanged;
        Listeners<string> credentialChanged;
        Listeners<Refusal> stopped;
        Listeners<ViolationException> violated;

        /// <summary>Makes a client that connects in its first updates. Wait for <see cref="Welcomed"/> before you call or subscribe.</summary>
        public Client(Options options)
        {
            if (options.Servers == null || options.Servers.Length == 0) throw new ArgumentException("a client needs the address of a server");
            this.options = options = options.Copy();
            OnError = options.OnError;
            var entropy = new byte[12];
            using (var generator = RandomNumberGenerator.Create()) generator.GetBytes(entropy);
            long session = Math.Max(1, BitConverter.ToInt64(entropy, 0) & ((1L << 53) - 1));
            core = new Core(options, session, new Random(BitConverter.ToInt32(entropy, 8)).NextDouble);
            driver = new Driver(core, options, TellEvents);
            bool isGuest = string.IsNullOrEmpty(options.Token) && options.GetToken == null;
            if (isGuest && options.GuestStorage != null) guests = new Guests(options.GuestStorage);
            core.RenewCredential(options.Token);
            GoOnline();
        }

        /// <summary>A server has welcomed the client for the first time, so it now knows its player and the game.</summary>
        public event Action<Client> Welcomed { add { welcomed.Add(value); } remove { welcomed.Remove(value); } }
        /// <summary><see cref="State"/> has changed.</summary>
        public event Action<ClientState> StateChanged { add { stateChanged.Add(value); } remove { stateChanged.Remove(value); } }
        /// <summary><see cref="QueuePlace"/> has changed.</summary>
        public event Action<int> Queued { add { queued.Add(value); } remove { queued.Remove(value); } }
        /// <summary>Every result is now true at this frontier, and its row listeners have run.</summary>
        public event Action<Frontier> FrameApplied { add { frameApplied.Add(value); } remove { frameApplied.Remove(value); } }
        /// <summary>After a reconnect, the stream goes on with nothing missed: no subscription has failed or is replaced.</summary>
        public event Action<Client> Resumed { add { resumed.Add(value); } remove { resumed.Remove(value); } }
        /// <summary>The stream was cut, and every result is replaced.</summary>
        public event Action<ResetReason> Reset { add { reset.Add(value); } remove { reset.Remove(value); } }
        /// <summary>The game was published again.</summary>
        public event Action<Schema> GameChanged { add { gameChanged.Add(value); } remove { gameChanged.Remove(value); } }
        /// <summary>The token now names another player. The last one's calls have ended, and its rows are deleted.</summary>
        public event Action<long> CallerChanged { add { callerChanged.Add(value); } remove { callerChanged.Remove(value); } }
        /// <summary>A guest was given a new credential, or is at home at further addresses. Unless <see cref="Options.GuestStorage"/> does, keep it in place of the old one.</summary>
        public event Action<string> CredentialChanged { add { credentialChanged.Add(value); } remove { credentialChanged.Remove(value); } }
        /// <summary>Trying again would not help, or no server ever answered, so the client is offline.</summary>
        public event Action<Refusal> Stopped { add { stopped.Add(value); } remove { stopped.Remove(value); } }
        /// <summary>The server broke a promise. The client drops its results and connects again.</summary>
        public event Action<ViolationException> Violated { add { violated.Add(value); } remove { violated.Remove(value); } }

        /// <summary>Whether it has ever been welcomed. Until then, whatever needs the player or the game throws.</summary>
        public bool IsWelcomed => core.World != null;
        /// <summary>The player's key.</summary>
        public long Me => World.Caller;
        public ZoneGrid Grid => World.Grid;
        public Schema Schema => World.Schema;
        /// <summary>The positions at which the results are true.</summary>
        public Frontier Frontier => core.Stream.Frontier;
        /// <summary>The address of the open connection, or else of the latest attempt.</summary>
        public string Server => core.Link.Url;
        /// <summary>A guest gives this as <see cref="Options.Token"/> to be the same player again. It names the addresses to which it may be sent.</summary>
        public string Credential => core.Credential;
        /// <summary>The shards that the stream is waiting for.</summary>
        public IReadOnlyList<int> StalledOn => core.Stalled;
        /// <summary>While the world is full, its place in the queue of logins, from 1. Otherwise 0. The state is Connecting meanwhile.</summary>
        public int QueuePlace => core.QueuePlace;

        public ClientState State
        {
            get
            {
                if (!core.Link.IsWelcomed && !core.Link.IsMoving) return core.Link.IsOnline ? ClientState.Connecting : ClientState.Offline;
                return core.Stalled.Length > 0 ? ClientState.Stalled : core.IsResuming ? ClientState.Resuming : ClientState.Live;
            }
        }

        Welcome World
        {
            get
            {
                if (!IsWelcomed) throw new InvalidOperationException("the client knows no game yet: wait for its Welcomed event");
                return core.World;
            }
        }

        /// <summary>Applies what has arrived, runs the callbacks, and keeps the connection alive. It never waits.</summary>
        public void Update()
        {
            if (isUpdating) throw new InvalidOperationException("Update was called from one of its own callbacks");
            isUpdating = true;
            try
            {
                driver.Update();
                if (!IsWelcomed && core.Link.IsOnline) CheckFirstWelcome();
            }
            finally
            {
                isUpdating = false;
            }
        }

        /// <summary>Makes a call, which takes effect at most once through any reconnect. One that cannot be sent is answered as refused.</summary>
        public PendingCall Call(string name, Arguments arguments = null)
        {
            var call = new PendingCall(OnError);
            if (isDisposed)
            {
                call.Complete(Answer.Refused(DisposedError()));
                return call;
            }
            try
            {
                calls[core.Call(driver.Now, name, Packing.Pack(Schema.Calls, name, arguments))] = call;
            }
            catch (Refusal error)
            {
                calls[--lastUnsentCall] = call;
                core.Events.Add(Event.Of(EventKind.Answer, Answer.Refused(error), lastUnsentCall));
            }
            driver.Perform();
            return call;
        }

        /// <summary>Starts a live query. It throws a <see cref="Refusal"/> if the name or the arguments do not fit the game.</summary>
        public Subscription Subscribe(string query, Arguments arguments = null)
        {
            if (isDisposed) throw new ObjectDisposedException(nameof(Client));
            int id = core.Subscribe(query, Packing.Pack(Schema.Queries, query, arguments));
            driver.Perform();
            return subscriptions[id] = new Subscription(this, id);
        }

        /// <summary>Resumes where it left off.</summary>
        public void GoOnline()
        {
            if (isDisposed) throw new ObjectDisposedException(nameof(Client));
            // What made the world refuse a stored guest may have passed, and a new guest would take its place for good.
            if (guests != null && !IsWelcomed && !core.Link.IsOnline)
            {
                doubt = null;
                core.Credential = guests.First();
            }
            Connect();
        }

        void Connect()
        {
            firstWelcomeDue = double.NaN;
            core.LastGoodbye = null;
            core.GoOnline(driver.Now);
            driver.Perform();
        }

        /// <summary>Closes the connection, and keeps the results and the unanswered calls.</summary>
        public void GoOffline()
        {
            core.GoOffline();
            driver.Perform();
        }

        /// <summary>The resume token, with the results that it stands for.</summary>
        public SavedResults Save() => core.Stream.Save();

        /// <summary>
        /// Goes offline, and back to what <see cref="Save"/> gave. In a new client, first subscribe as the old one did, in the same
        /// order. With null, or with what was saved for other queries, another player or another world, the next connection takes snapshots.
        /// </summary>
        public void Restore(SavedResults saved)
        {
            GoOffline();
            if (saved != null) core.Stream.Restore(saved);
            else core.Stream.Discard();
        }

        /// <summary>Goes offline for good, and ends the unanswered calls and the subscriptions that are not ready, so that nothing waits.</summary>
        public void Dispose()
        {
            if (isDisposed) return;
            isDisposed = true;
            core.Stop(DisposedError());
            driver.Perform();
            if (!isUpdating) Update();
        }

        internal Result ResultOf(Subscription subscription) =>
            subscriptions.ContainsKey(subscription.Id) ? core.Stream.ResultOf(subscription.Id) : null;

        internal void Unsubscribe(Subscription subscription)
        {
            core.Unsubscribe(subscription.Id);
            driver.Perform();
            ending.Add(subscription.Id);
        }

        static Refusal DisposedError() => new Refusal(ErrorCode.Unavailable, "the client has been disposed of");

        /// <summary>The limit counts from the first update, and leaves out long frames, since a game may load after it has made its client. A wait in the queue of logins starts it afresh.</summary>
        void CheckFirstWelcome()
        {
            if (double.IsNaN(firstWelcomeDue) || QueuePlace > 0) firstWelcomeDue = driver.AttentiveTime + options.FirstWelcomeLimit;
            if (driver.AttentiveTime < firstWelcomeDue) return;
            GoOffline();
            string cause = driver.LastError?.GetBaseException().Message ?? "is the cluster running, and has GetToken returned?";
            string why = string.IsNullOrEmpty(core.LastGoodbye)
                ? $"no server answers at {string.Join(" or ", options.Servers)}: {cause}"
                : $"the server refuses: {core.LastGoodbye}";
            stopped.Emit(new Refusal(ErrorCode.Unavailable, why), OnError);
        }

        /// <summary>Callbacks may add events, which are told in the same pass. No event is told twice, even if the error handler throws.</summary>
        void TellEvents()
        {
            int told = 0;
            try
            {
                while (told < core.Events.Count) Tell(core.Events[told++]);
            }
            finally
            {
                core.Events.RemoveRange(0, told);
            }
            // A subscription is forgotten only now, so that its listeners have heard each row go.
            for (int i = ending.Count - 1; i >= 0; i--)
            {
                if (core.Stream.ResultOf(ending[i]) != null) continue;
                subscriptions.Remove(ending[i]);
                ending.RemoveAt(i);
            }
            NoteResults();
            if (State == lastState) return;
            stateChanged.Emit(lastState = State, OnError);
            TellEvents();
        }

        void NoteResults()
        {
            // A listener may subscribe, so the dictionary is read first.
            List<Subscription> changed = null;
            foreach (var subscription in subscriptions.Values)
                if (subscription.HasNews) (changed ?? (changed = new List<Subscription>())).Add(subscription);
            changed?.ForEach(subscription => subscription.NoteResult());
        }

        void Tell(Event told)
        {
            switch (told.Kind)
            {
                case EventKind.Change: Find(told.Change.Subscription)?.OnChange(told.Change); break;
                case EventKind.Frame: frameApplied.Emit(Frontier, OnError); break;
                case EventKind.Replaced: Find((int)told.Id)?.OnReplaced(); break;
                case EventKind.Ready: Find((int)told.Id)?.OnReady(); break;
                case EventKind.Connected: OnConnected(); break;
                case EventKind.Queued: queued.Emit((int)told.Id, OnError); break;
                case EventKind.Resumed: resumed.Emit(this, OnError); break;
                case EventKind.Reset: reset.Emit((ResetReason)told.Detail, OnError); break;
                case EventKind.Game: gameChanged.Emit(Schema, OnError); break;
                case EventKind.Caller: callerChanged.Emit(Me, OnError); break;
                case EventKind.Credential: OnCredential(); break;
                case EventKind.Stopped: OnStopped((Refusal)told.Detail); break;
                case EventKind.Violation: violated.Emit((ViolationException)told.Detail, OnError); break;
                case EventKind.Failed:
                    ending.Add((int)told.Id);
                    Find((int)told.Id)?.OnFailed((Refusal)told.Detail);
                    break;
                case EventKind.Answer:
                    var call = calls[told.Id];
                    calls.Remove(told.Id);
                    call.Complete((Answer)told.Detail);
                    break;
            }
        }

        void OnConnected()
        {
            if (wasWelcomed) return;
            Exception failure;
            if (KeepGuest(out failure))
            {
                wasWelcomed = true;
                welcomed.Emit(this, OnError);
                return;
            }
            // The application has not heard of this player, so the client can start again as another.
            core.GoOffline();
            core.World = null;
            if (failure == null) TryNextGuest();
            else
            {
                GoOffline();
                stopped.Emit(new Refusal(ErrorCode.Unavailable, $"cannot keep this guest: {failure.Message} (set GuestStorage to null to play without keeping it)"), OnError);
            }
        }

        void OnCredential()
        {
            Exception failure;
            KeepGuest(out failure);
            credentialChanged.Emit(Credential, OnError);
        }

        /// <summary>Returns false if a new guest must give way to another, or cannot be stored. An older one has its stored credential.</summary>
        bool KeepGuest(out Exception failure)
        {
            failure = null;
            try { return guests?.Keep(Credential) ?? true; }
            catch (Exception error) when (guests.Current == null) { failure = error; }
            catch (Exception error) { OnError(error); }
            return failure == null;
        }

        void TryNextGuest()
        {
            core.Credential = guests.Next();
            if (guests.Current == null && doubt != null && !MayReplaceGuest(doubt)) stopped.Emit(doubt, OnError);
            else if (!isDisposed) Connect();
        }

        /// <summary>A world that has not vouched for this address may yet do so. All that a new guest played would then be out of reach.</summary>
        bool MayReplaceGuest(Refusal why)
        {
            try
            {
                if (options.MayReplaceGuest != null) return options.MayReplaceGuest(why);
            }
            catch (Exception error)
            {
                OnError(error);
                return false;
            }
            if (why.Code == ErrorCode.Forbidden) return false;
            OnError(new Refusal(why.Code, $"the player begins again as a new guest, and the stored one is kept: {why.Message}"));
            return true;
        }

        void OnStopped(Refusal error)
        {
            bool isOwnWorld = Vetting.IsAwayFromHome(error);
            if (guests?.Current == null || IsWelcomed || !isOwnWorld && error.Code != ErrorCode.Unauthorized)
            {
                stopped.Emit(error, OnError);
                return;
            }
            if ((isOwnWorld || !guests.Current.IsAway(options.Servers)) && doubt?.Code != ErrorCode.Forbidden) doubt = error;
            TryNextGuest();
        }

        Subscription Find(int id)
        {
            Subscription subscription;
            return subscriptions.TryGetValue(id, out subscription) ? subscription : null;
        }
    }
}
