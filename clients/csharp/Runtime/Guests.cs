using System;
using System.Collections.Generic;
using System.Linq;

namespace ZoneDb
{
    /// <summary>
    /// The stored credentials of a guest, one for each world that was visited. Only a world can tell which is its own,
    /// so they are tried in turn. One that is refused is another world's, and is kept.
    /// </summary>
    internal sealed class Guests
    {
        readonly IGuestStorage storage;
        Queue<string> untried;

        public Guests(IGuestStorage storage) { this.storage = storage; }

        /// <summary>Begins with the stored credentials, and returns the first to try.</summary>
        public string First()
        {
            untried = new Queue<string>(Load());
            return Next();
        }

        /// <summary>The next credential to try, or the empty one that asks for a new guest.</summary>
        public string Next() => untried.Count > 0 ? untried.Dequeue() : "";

        /// <summary>Puts the credential first. The storage is read afresh, because another client may have added to it.</summary>
        public void Keep(string credential) => storage.Save(string.Join(" ", new[] { credential }.Union(Load())));

        string[] Load() => (storage.Load() ?? "").Split(new[] { ' ' }, StringSplitOptions.RemoveEmptyEntries);
    }
}
