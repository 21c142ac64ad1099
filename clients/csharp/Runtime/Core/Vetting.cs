using System.Collections.Generic;
using System.Linq;

namespace ZoneDb
{
    /// <summary>
    /// A guest's connection whose server has not proved that it is of the guest's world. Until it has, it is not sent the credential.
    /// See "Credentials" in docs/protocol.md.
    /// </summary>
    internal sealed class Vetting
    {
        const string Disowned = "this guest was given at an address that is not among the world's --guest-url, so a stranger may have it";
        const string NotVouchedFor = "this guest has played in this world at another address, so this server may only be forwarding to it. "
            + "If the world has moved, list both URLs in its --guest-url, or give the client both";

        /// <summary>The real hello, and all that waits behind it.</summary>
        public readonly List<byte[]> Held = new List<byte[]>();
        /// <summary>Whether the challenge has had no answer yet.</summary>
        public bool IsPending = true;

        readonly Guest guest;
        readonly string url;
        readonly long session;
        readonly bool isRedirected, isAway;

        /// <summary><paramref name="url"/> is the one of the application's <paramref name="urls"/> by which the client has come.</summary>
        public Vetting(Guest guest, long session, bool isRedirected, string url, string[] urls)
        {
            this.guest = guest;
            this.session = session;
            this.isRedirected = isRedirected;
            this.url = url;
            isAway = guest.IsAway(urls);
        }

        string Question => (isAway ? "@" + string.Join(",", guest.Homes) : "") + "?" + url;

        public byte[] Challenge() => Unsigned(Question);

        /// <summary>Takes the answer to the challenge, and returns whether the server has passed. With a refusal, the client must stop.</summary>
        public bool OnProofs(string proofs, out Refusal refusal)
        {
            IsPending = false;
            refusal = null;
            string[] words = proofs.Split(' ');
            if (!words.Contains(Guest.Hash($"{session} {url} {guest.Credential}"))) return false;
            if (!isAway || words.Contains(Guest.Hash($"moved {session} {guest.Unsigned}{Question} {guest.Credential}"))) return true;
            refusal = words.Contains("disowned") ? new Refusal(ErrorCode.Unauthorized, Disowned) : new Refusal(ErrorCode.Forbidden, NotVouchedFor);
            return false;
        }

        /// <summary>Whether the guest's own world has answered, but not for this address.</summary>
        public static bool IsAwayFromHome(Refusal refusal) => ReferenceEquals(refusal.Message, Disowned) || ReferenceEquals(refusal.Message, NotVouchedFor);

        /// <summary>A hello without the credential's secret, which tells nothing of the client's past.</summary>
        public byte[] Unsigned(string suffix = "") =>
            ClientMessage.Hello(guest.Unsigned + suffix, session, 0, isRedirected, null, new Frontier(), new Frontier(), null, features: 0);

        /// <summary>An earlier release refuses the challenge itself. That must not pass for another world's word, or the guest would be replaced.</summary>
        public Refusal Interpret(Refusal error) => error.Code == ErrorCode.Unauthorized && IsPending
            ? new Refusal(ErrorCode.Protocol, "the server is too old for this client: upgrade it to zonedb 0.5")
            : error;

        /// <summary>
        /// The credential to keep after a welcome. A guest is at home in <paramref name="urls"/> from now on. Returns null for a welcome
        /// that would make the player somebody else, or plant a text in its storage.
        /// </summary>
        public static string Accepted(string offered, Welcome welcome, string[] urls)
        {
            var guest = Guest.Parse(offered);
            string credential = welcome.Credential ?? guest?.Credential;
            if (credential == null) return offered;
            var kept = new Guest(credential, guest?.Homes.Length == 0 ? new[] { Guest.EarlierHomes } : guest?.Homes);
            bool isSamePlayer = guest?.IsOf(welcome.Caller) ?? offered == "";
            return isSamePlayer && kept.IsOf(welcome.Caller) ? kept.WithHomes(urls.Select(Guest.Address)).ToString() : null;
        }
    }
}
