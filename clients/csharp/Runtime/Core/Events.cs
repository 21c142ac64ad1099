// What comes out of the core: effects for its driver, and events for the application.

namespace ZoneDb
{
    internal enum EffectKind { Connect, Send, Close }

    /// <summary>Sockets are numbered from 1. A message is sent on the one that was last reported open.</summary>
    internal struct Effect
    {
        public EffectKind Kind;
        public int Socket;
        public string Url;
        public byte[] Message;

        public static Effect Connect(int socket, string url) => new Effect { Kind = EffectKind.Connect, Socket = socket, Url = url };
        public static Effect Send(byte[] message) => new Effect { Kind = EffectKind.Send, Message = message };
        public static Effect Close(int socket) => new Effect { Kind = EffectKind.Close, Socket = socket };
    }

    internal enum Disconnect { Asked, Closed, Silent, Redirected, Goodbye, Violation }

    internal enum EventKind
    {
        Connected, Caller, Credential, Resumed, Game, Frame, Disconnected, Stopped, Reset, Replaced, Ready, Ended, Failed, Answer, Stalled, Queued, Change, Violation,
    }

    internal struct Event
    {
        public EventKind Kind;
        /// <summary>The id of a subscription, the number of a call, or a place in the queue of logins.</summary>
        public long Id;
        /// <summary>The reason, error, answer or shards of an event that has any. Frames and changes have none, so nothing is boxed for them.</summary>
        public object Detail;
        public Change Change;

        public static Event Of(EventKind kind, object detail = null, long id = 0) => new Event { Kind = kind, Detail = detail, Id = id };
    }
}
