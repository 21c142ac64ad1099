using System;
using System.Collections.Generic;
using System.Linq;

namespace ZoneDb
{
    /// <summary>A storage that several processes share.</summary>
    internal interface ILockable
    {
        /// <summary>Waits until no other client holds the lock. Disposing of the result releases it.</summary>
        IDisposable Lock();
    }

    /// <summary>
    /// A player's stored guests, one for each world that was visited. They are tried in turn, and one that is refused is kept.
    /// The TypeScript client stores the same text: see clients/guests.json.
    /// </summary>
    internal sealed class Guests
    {
        /// <summary>A guest's earlier credentials serve if its world is restored. A stranger's server must not fill the storage with them.</summary>
        const int CredentialsEach = 4;
        /// <summary>All storages share it, since two objects may stand for one store.</summary>
        static readonly object Turn = new object();

        readonly IGuestStorage storage;
        readonly HashSet<string> tried = new HashSet<string>();

        /// <summary>The guest that was offered or kept last. This is null while the client asks for a new one.</summary>
        public Guest Current { get; private set; }

        public Guests(IGuestStorage storage) { this.storage = storage; }

        /// <summary>Begins again, and returns the first credential to try.</summary>
        public string First()
        {
            tried.Clear();
            return Next();
        }

        /// <summary>The next credential to try, or the empty one that asks for a new guest.</summary>
        public string Next()
        {
            lock (Turn) Current = Untried(storage.Load());
            if (Current != null) tried.Add(Current.Credential);
            return Current?.ToString() ?? "";
        }

        /// <summary>
        /// Keeps a guest that a world has welcomed. A new guest gives way to one that another client has stored meanwhile.
        /// The result is then false, and <see cref="Next"/> has that one.
        /// </summary>
        public bool Keep(string credential)
        {
            var guest = Guest.Parse(credential);
            if (guest == null) return true;
            lock (Turn)
            using ((storage as ILockable)?.Lock())
            {
                string stored = storage.Load();
                if (Current == null && Untried(stored) != null) return false;
                string kept = WithGuest(stored, guest, Current);
                if (kept != stored) storage.Save(kept);
                Current = guest;
                return true;
            }
        }

        Guest Untried(string text) => Parse(text).FirstOrDefault(guest => !tried.Contains(guest.Credential));

        /// <summary>A word that no world can have issued is left out.</summary>
        static List<Guest> Parse(string text) =>
            Merge((text ?? "").Split().Select(Guest.Parse).Where(guest => guest != null && guest.IsWellFormed));

        /// <summary>A credential that comes twice has all its homes, at its first place.</summary>
        static List<Guest> Merge(IEnumerable<Guest> guests) =>
            guests.GroupBy(guest => guest.Credential).Select(same => new Guest(same.Key, same.SelectMany(guest => guest.Homes))).ToList();

        /// <summary>
        /// The stored text, once a world has welcomed <paramref name="guest"/>, for which the client had offered this one or none.
        /// A renewed credential goes before the one that it replaces. A new guest goes last, because a refusal of an earlier one may pass.
        /// </summary>
        public static string WithGuest(string text, Guest guest, Guest offered)
        {
            // A key alone ties no two credentials together, since a stranger's server learns it and can issue it too.
            Func<Guest, bool> isKin = other => offered?.Unsigned == other.Unsigned
                && (other.Homes.Length > 0 ? other.Homes.Intersect(guest.Homes).Any(home => home != Guest.EarlierHomes) : offered.Homes.Length == 0);
            var stored = Parse(text).Select(other => isKin(other) ? other.WithHomes(guest.Homes) : other).ToList();
            int place = stored.FindIndex(other => other.Credential == offered?.Credential), kin = 0;
            stored.Insert(place < 0 ? stored.Count : place, guest);
            var kept = Merge(stored).Where(other => !isKin(other) || ++kin <= CredentialsEach || other.Credential == guest.Credential).ToList();
            // The credentials come first and alone, so that a program which still has release 0.5 finds its guest.
            return string.Join(" ", kept.Select(other => other.Credential).Union(kept.Select(other => other.ToString())));
        }
    }
}
