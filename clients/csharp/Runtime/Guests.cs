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
    /// The stored credentials of a guest, one for each world that was visited. They are tried in turn, and a world is sent only
    /// one that it has proved to be its own. One that is refused is another world's, and is kept.
    /// </summary>
    internal sealed class Guests
    {
        readonly IGuestStorage storage;
        readonly HashSet<string> tried = new HashSet<string>();
        /// <summary>The credential that was tried or kept last.</summary>
        string current = "";

        /// <summary>Whether the client has asked for a new guest, and has yet to keep it.</summary>
        public bool HasAskedForNew => current == "";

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
            current = next;
            return next;
        }

        /// <summary>
        /// A renewed credential goes before the one that it replaces. A new guest goes last, because a refusal of an earlier one may pass.
        /// It gives way to one that another client has stored meanwhile. The result is then false, and <see cref="Next"/> has that one.
        /// </summary>
        public bool Keep(string credential)
        {
            using ((storage as ILockable)?.Lock())
            {
                var stored = Load().ToList();
                if (HasAskedForNew && stored.Except(tried).Any()) return false;
                stored.Insert(HasAskedForNew ? stored.Count : Math.Max(0, stored.IndexOf(current)), credential);
                storage.Save(string.Join(" ", stored.Distinct()));
                current = credential;
                return true;
            }
        }

        string[] Load() => (storage.Load() ?? "").Split(new[] { ' ' }, StringSplitOptions.RemoveEmptyEntries);
    }
}
