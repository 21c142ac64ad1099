using System;
using System.Collections.Generic;
using System.Linq;
using System.Security.Cryptography;
using System.Text;
using System.Text.RegularExpressions;

namespace ZoneDb
{
    /// <summary>A guest as a client keeps it: <c>guest.KEY.SIGNATURE@HOME,HOME</c>. See "Credentials" in docs/protocol.md.</summary>
    internal sealed class Guest
    {
        /// <summary>A guest forgets its oldest homes beyond this many.</summary>
        const int HomesMax = 128;
        /// <summary>Stands for the homes that a guest had before its client kept any. Each world that has its secret takes this for its own.</summary>
        public const string EarlierHomes = "earlier";

        /// <summary>What its world has issued.</summary>
        public readonly string Credential;
        /// <summary>The addresses at which it has been used. A guest that release 0.5 or an earlier one kept has none.</summary>
        public readonly string[] Homes;

        public Guest(string credential, IEnumerable<string> homes)
        {
            Credential = credential;
            var all = (homes ?? new string[0]).Distinct().ToArray();
            Homes = all.Where((home, place) => home == EarlierHomes || place >= all.Length - HomesMax).ToArray();
        }

        /// <summary>Returns null for any other kind of credential.</summary>
        public static Guest Parse(string text)
        {
            if (!text.StartsWith("guest.", StringComparison.Ordinal)) return null;
            string[] parts = text.Split('@');
            return new Guest(parts[0], parts.ElementAtOrDefault(1)?.Split(new[] { ',' }, StringSplitOptions.RemoveEmptyEntries));
        }

        /// <summary>The credential without its secret.</summary>
        public string Unsigned => Credential.Substring(0, Credential.LastIndexOf('.') + 1);
        /// <summary>Whether the credential has the form that a world issues.</summary>
        public bool IsWellFormed => Regex.IsMatch(Credential, @"\Aguest\.[0-9]{1,16}\.[A-Za-z0-9_-]{1,256}\z");

        public bool IsOf(long caller) => IsWellFormed && Unsigned == $"guest.{caller}.";

        /// <summary>Whether it has homes, and none is among these URLs.</summary>
        public bool IsAway(string[] urls) => Homes.Length > 0 && !urls.Select(Address).Intersect(Homes).Any();

        public Guest WithHomes(IEnumerable<string> homes) => new Guest(Credential, Homes.Concat(homes));

        public override string ToString() => Homes.Length > 0 ? $"{Credential}@{string.Join(",", Homes)}" : Credential;

        /// <summary>Stands for a URL. Only a query, a last slash, a default port and the case of the scheme and the host make no difference.</summary>
        public static string Address(string url)
        {
            string[] parts = Regex.Replace(url.Split('?')[0], @"/\z", "").Split('/');
            string origin = Regex.Replace(string.Join("/", parts.Take(3)), "[A-Z]", letter => letter.Value.ToLowerInvariant());
            origin = Regex.Replace(origin, origin.StartsWith("wss:", StringComparison.Ordinal) ? @":443\z" : @":80\z", "");
            return Hash(string.Join("/", new[] { origin }.Concat(parts.Skip(3)))).Substring(0, 32);
        }

        /// <summary>SHA-256, in hexadecimal.</summary>
        public static string Hash(string text)
        {
            using (var sha256 = SHA256.Create())
                return string.Concat(sha256.ComputeHash(Encoding.UTF8.GetBytes(text)).Select(part => part.ToString("x2")));
        }
    }
}
