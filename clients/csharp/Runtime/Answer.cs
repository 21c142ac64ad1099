// How calls end.

using System;
using System.Runtime.CompilerServices;

namespace ZoneDb
{
    /// <summary>Why the system said no. docs/limits.md explains each code.</summary>
    public enum ErrorCode { Protocol, Unauthorized, UnknownName, BadArguments, Limit, Overloaded, Unavailable, Idle, Clock, Expired, Forbidden, Proof }

    /// <summary>The system, and not the game, said no to a call, a subscription or a connection.</summary>
    public sealed class Refusal : Exception
    {
        internal Refusal(ErrorCode code, string message) : base(message) { Code = code; }

        public ErrorCode Code { get; }
    }

    /// <summary>The ways in which a call can end.</summary>
    public enum Outcome
    {
        /// <summary>It took effect, durably.</summary>
        Committed,
        /// <summary>The game said no, and nothing changed.</summary>
        Rejected,
        /// <summary>The system said no. The call did nothing, and never will.</summary>
        Refused,
        /// <summary>It may have taken effect, or may yet.</summary>
        Unknown,
        /// <summary>The call committed and sent a request, which then failed. The game has dealt with that.</summary>
        Failed,
    }

    /// <summary>The one answer that a call gets.</summary>
    public sealed class Answer
    {
        internal static readonly Answer Unknown = new Answer { Outcome = Outcome.Unknown };
        internal static Answer Refused(Refusal error) => new Answer { Outcome = Outcome.Refused, Error = error };

        internal Answer() { }

        public Outcome Outcome { get; internal set; }
        /// <summary>The shard in which the call was committed or rejected, or in which its exchange ended.</summary>
        public int Shard { get; internal set; }
        /// <summary>Its position in that shard's log.</summary>
        public long Position { get; internal set; }
        /// <summary>What a committed call returned.</summary>
        public Value Value { get; internal set; }
        /// <summary>Why the game rejected the call, or why its request failed.</summary>
        public string Reason { get; internal set; }
        /// <summary>Why the system refused the call.</summary>
        public Refusal Error { get; internal set; }

        public override string ToString() => $"{Outcome} {Reason ?? Error?.Message}".TrimEnd();
    }

    /// <summary>
    /// A call that has been made. Give it a callback, await it, or look at <see cref="Answer"/> in a later frame.
    /// The answer is set, and whatever waits for it runs, inside <see cref="Client.Update"/>.
    /// </summary>
    public sealed class PendingCall : INotifyCompletion
    {
        readonly Action<Exception> onError;
        Listeners<Answer> listeners;

        internal PendingCall(Action<Exception> onError) { this.onError = onError; }

        /// <summary>This is null until the call has ended.</summary>
        public Answer Answer { get; private set; }
        public bool IsCompleted => Answer != null;

        /// <summary>Runs the callback when the call ends, or at once if it has ended.</summary>
        public void Then(Action<Answer> callback)
        {
            if (IsCompleted) callback(Answer);
            else listeners.Add(callback);
        }

        // These three are what `await` needs. It gives the answer whatever the outcome is, and does not throw.
        public PendingCall GetAwaiter() => this;
        public Answer GetResult() => Answer;
        public void OnCompleted(Action continuation) => Then(_ => continuation());

        internal void Complete(Answer answer)
        {
            Answer = answer;
            listeners.Emit(answer, onError);
        }
    }
}
