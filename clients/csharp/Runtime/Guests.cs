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
    /// The stored credentials of a guest, one for each world that was visited. Only a world can tell which is its own,
    /// so they are tried in turn. One that is refused is another world's, and is kept.
    /// </summary>
    internal sealed class Guests
    {
        readonly IGuestStorage storage;
        readonly HashSet<string> tried = new HashSet<string>();
        /// <summary>Whether the last credential to try was the empty one.</summary>
        bool hasAskedForNew;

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
            string next = Load().Except(tried).FirstOrDefault() ?? "";
            tried.Add(next);
            hasAskedForNew = next == "";
            return next;
        }

        /// <summary>
        /// Puts the credential first. But a new guest gives way to one that another client has stored meanwhile, which it would
        /// displace for good. The result is then false, and <see cref="Next"/> has that one.
        /// </summary>
        public bool Keep(string credential)
        {
            using ((storage as ILockable)?.Lock())
            {
                string[] stored = Load();
                if (hasAskedForNew && stored.Except(tried).Any()) return false;
                hasAskedForNew = false;
                storage.Save(string.Join(" ", new[] { credential }.Union(stored)));
                return true;
            }
        }

        string[] Load() => (storage.Load() ?? "").Split(new[] { ' ' }, StringSplitOptions.RemoveEmptyEntries);
    }
}
