using System;
using System.Collections.Generic;
using System.Linq;
using System.Security.Cryptography;
using System.Text;

namespace ZoneDb
{
    /// <summary>
    /// A guest's connection whose server has not proved that it issued the credential. Until it has, it is not sent that credential.
    /// See "Credentials" in docs/protocol.md.
    /// </summary>
    internal sealed class Vetting
    {
        /// <summary>The real hello, and all that waits behind it.</summary>
        public readonly List<byte[]> Held = new List<byte[]>();
        /// <summary>Whether the challenge has had no answer yet.</summary>
        public bool IsPending = true;

        string credential, url;
        long session;
        bool isRedirected;

        /// <summary>Returns null unless the credential is a guest's.</summary>
        public static Vetting Of(string credential, long session, Attempt attempt) =>
            credential.StartsWith("guest.", StringComparison.Ordinal)
                ? new Vetting { credential = credential, session = session, url = attempt.Url, isRedirected = attempt.IsRedirected }
                : null;

        public byte[] Challenge() => Unsigned("?" + url);

        /// <summary>Takes the answer to the challenge, and returns whether the server has passed.</summary>
        public bool OnProofs(string proofs)
        {
            IsPending = false;
            using (var sha256 = SHA256.Create())
            {
                byte[] hash = sha256.ComputeHash(Encoding.UTF8.GetBytes($"{session} {url} {credential}"));
                return proofs.Split(' ').Contains(string.Concat(hash.Select(part => part.ToString("x2"))));
            }
        }

        /// <summary>A hello without the credential's secret, which tells nothing of the client's past.</summary>
        public byte[] Unsigned(string suffix = "") => ClientMessage.Hello(
            credential.Substring(0, credential.LastIndexOf('.') + 1) + suffix, session, 0, isRedirected, null, new Frontier(), new Frontier(), null, features: 0);

        /// <summary>An earlier release refuses the challenge itself. That must not pass for another world's word, or the guest would be replaced.</summary>
        public Refusal Interpret(Refusal error) => error.Code == ErrorCode.Unauthorized && IsPending
            ? new Refusal(ErrorCode.Protocol, "the server is too old for this client: upgrade it to zonedb 0.5")
            : error;
    }
}
