using System;
using System.Threading.Tasks;

namespace ZoneDb
{
    /// <summary>Keeps one text between runs of the game, such as in Unity's PlayerPrefs. The text holds secrets.</summary>
    public interface IGuestStorage
    {
        /// <summary>Returns what was last saved, or null.</summary>
        string Load();
        void Save(string text);
    }

    /// <summary>How a client connects. Only <see cref="Servers"/> is needed. Times are in milliseconds.</summary>
    public sealed class Options
    {
        /// <summary>The addresses of some edges or gateways, such as <c>wss://play.example.com</c>.</summary>
        public string[] Servers;
        /// <summary>A JWT, or a guest's credential. Without it or <see cref="GetToken"/>, the player is a guest.</summary>
        public string Token;
        /// <summary>Gives a fresh JWT for each connection. It is called inside <see cref="Client.Update"/>, and must not block.</summary>
        public Func<Task<string>> GetToken;
        /// <summary>
        /// Where a guest's identity is kept: by default in PlayerPrefs under Unity, and elsewhere in a file of this user and
        /// program. With null, each client is a new guest.
        /// </summary>
        public IGuestStorage GuestStorage = new DefaultGuestStorage();
        /// <summary>
        /// Decides whether the player becomes a new guest, when a stored one that may be this world's is refused. By default it does so, and
        /// tells <see cref="OnError"/>, if the code is Unauthorized. If that is Forbidden, the world has not vouched for this address, and the client stops.
        /// </summary>
        public Func<Refusal, bool> MayReplaceGuest;
        /// <summary>Opens the sockets. A WebGL build needs one of its own.</summary>
        public ITransport Transport = new WebSocketTransport();
        /// <summary>Hears what a callback, the transport or <see cref="GetToken"/> threw.</summary>
        public Action<Exception> OnError = error => Console.Error.WriteLine($"zonedb: {error}");

        /// <summary>The wait before an attempt to reconnect is drawn from this range.</summary>
        public double BackoffLeast = 0, BackoffMost = 100;
        /// <summary>The end of that range doubles with each failure in a row, up to this.</summary>
        public double BackoffLimit = 3000;
        /// <summary>Whether unanswered calls are sent again after a reconnect. If not, they end as unknown.</summary>
        public bool Resend = true;
        /// <summary>How many sockets may be opening side by side. With 1, the client never has more than one socket of any kind. Any other value is raised to the number of addresses.</summary>
        public int AttemptsAtOnce = 4;
        /// <summary>When a server has sent nothing for this long, the client dials others.</summary>
        public double SilenceLimit = 1000;
        /// <summary>How long a socket may take to open, and then a server to send its first message. A slow path gets up to four times as long.</summary>
        public double ConnectLimit = 2000;
        /// <summary>A client that has never been welcomed stops after this time. After a welcome it tries for ever.</summary>
        public double FirstWelcomeLimit = 15000;
        /// <summary>How long a call may go unanswered, apart from the time that long messages take to arrive. It then ends as unknown, or as refused if it was never sent.</summary>
        public double CallLimit = 60000;
        /// <summary>While this many calls are unanswered, new ones are refused.</summary>
        public int UnansweredLimit = 4096;

        /// <summary>A test's own time, in milliseconds.</summary>
        internal Func<double> Clock = null;

        internal Options Copy() => (Options)MemberwiseClone();
    }
}
