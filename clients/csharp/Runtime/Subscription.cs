// One live query, as an application holds it.

using System;
using System.Collections;
using System.Collections.Generic;

namespace ZoneDb
{
    /// <summary>A live query. Its listeners hear every change, in order, once the whole of that change's frame is in the rows.</summary>
    public sealed class Subscription
    {
        static readonly Dictionary<long, Row> NoRows = new Dictionary<long, Row>();

        internal readonly Client Client;
        internal readonly int Id;
        Listeners<Change> changed;
        Listeners<Row> emitted;
        Listeners<Subscription> replaced, ready;
        Listeners<Refusal> failed;
        Listeners<bool> hasResultChanged;
        bool hadResult;

        internal Subscription(Client client, int id)
        {
            Client = client;
            Id = id;
        }

        /// <summary>A row came, changed or left.</summary>
        public event Action<Change> Changed { add { changed.Add(value); } remove { changed.Remove(value); } }
        /// <summary>The game has emitted an event that the query matches. It comes once, in order with the changes, and is never in the rows.</summary>
        public event Action<Row> Emitted { add { emitted.Add(value); } remove { emitted.Remove(value); } }
        /// <summary>A snapshot has replaced the result, as after a reset or a publish, so changes and events may have been missed.</summary>
        public event Action<Subscription> Replaced { add { replaced.Add(value); } remove { replaced.Remove(value); } }
        /// <summary>The result is whole: at first, and again after a reset.</summary>
        public event Action<Subscription> Ready { add { ready.Add(value); } remove { ready.Remove(value); } }
        /// <summary>It is over: the server refused it, the game has dropped the query, or the client stopped before it began.</summary>
        public event Action<Refusal> Failed { add { failed.Add(value); } remove { failed.Remove(value); } }
        /// <summary><see cref="HasResult"/> has changed.</summary>
        public event Action<bool> HasResultChanged { add { hasResultChanged.Add(value); } remove { hasResultChanged.Remove(value); } }

        /// <summary>Whether it has a whole result now. While it has none, as during a long migration, having no rows means nothing.</summary>
        public bool HasResult => Client.ResultOf(this) != null;
        /// <summary>Whether it has had its first whole result.</summary>
        public bool IsReady { get; private set; }
        /// <summary>Why it failed, or null.</summary>
        public Refusal Error { get; private set; }

        /// <summary>A table's rows by key, as of the client's frontier. Ask again after each update.</summary>
        public IReadOnlyDictionary<long, Row> Rows(string table) => RowsOf(table);

        /// <summary>A new list of a table's rows, in the order of the query's <c>.orderBy()</c>, or by key if it has none.</summary>
        public List<Row> Sorted(string table) => Order.Sort(RowsOf(table).Values);

        /// <summary>The rows stay, and stay true, until the server has ended the subscription. Then each is reported as leaving.</summary>
        public void Unsubscribe() => Client.Unsubscribe(this);

        internal Dictionary<long, Row> RowsOf(string table) => Client.ResultOf(this)?.RowsOf(table) ?? NoRows;

        /// <summary>Throws if the result's query does not show a table that the bindings have, which would otherwise seem empty.</summary>
        internal void CheckShown(string table)
        {
            var query = Client.ResultOf(this)?.Query;
            if (query == null) return;
            foreach (var shown in query.Shown)
                if (shown.Name == table) return;
            throw new InvalidCastException($"the query `{query.Name}` no longer shows `{table}`, so generate the bindings again");
        }

        internal void OnChange(Change change)
        {
            if (change.IsEvent) emitted.Emit(change.New, Client.OnError);
            else changed.Emit(change, Client.OnError);
        }

        internal bool HasNews => HasResult != hadResult;

        internal void NoteResult()
        {
            if (HasNews) hasResultChanged.Emit(hadResult = HasResult, Client.OnError);
        }

        internal void OnReplaced() => replaced.Emit(this, Client.OnError);

        internal void OnReady()
        {
            IsReady = true;
            ready.Emit(this, Client.OnError);
        }

        internal void OnFailed(Refusal error)
        {
            Error = error;
            failed.Emit(error, Client.OnError);
        }
    }

    /// <summary>One kind of event that a subscription hears, with typed fields. Generated bindings make these.</summary>
    public sealed class EventView<T>
    {
        Listeners<T> happened;

        public EventView(Subscription subscription, string name, Func<Row, T> wrap)
        {
            subscription.Ready += _ => subscription.CheckShown(name);
            subscription.Emitted += row =>
            {
                if (row.Table.Name == name) happened.Emit(wrap(row), subscription.Client.OnError);
            };
        }

        /// <summary>The game has emitted this event.</summary>
        public event Action<T> Happened { add { happened.Add(value); } remove { happened.Remove(value); } }
    }

    /// <summary>A typed row before and after a change.</summary>
    public readonly struct RowUpdate<T>
    {
        public readonly T Old, New;

        internal RowUpdate(T old, T @new)
        {
            Old = old;
            New = @new;
        }
    }

    /// <summary>One table of a subscription, with typed rows. Generated bindings make these. Using <c>foreach</c> on it allocates nothing.</summary>
    public sealed class TableView<T> : IReadOnlyCollection<T>
    {
        readonly Subscription subscription;
        readonly string table;
        readonly Func<Row, T> wrap;
        Listeners<T> inserted, deleted;
        Listeners<RowUpdate<T>> updated;

        public TableView(Subscription subscription, string table, Func<Row, T> wrap)
        {
            this.subscription = subscription;
            this.table = table;
            this.wrap = wrap;
            subscription.Ready += _ => subscription.CheckShown(table);
            subscription.Changed += OnChange;
        }

        /// <summary>A row came into the result.</summary>
        public event Action<T> Inserted { add { inserted.Add(value); } remove { inserted.Remove(value); } }
        /// <summary>A row changed, and is still in the result.</summary>
        public event Action<RowUpdate<T>> Updated { add { updated.Add(value); } remove { updated.Remove(value); } }
        /// <summary>A row left the result, for whatever reason.</summary>
        public event Action<T> Deleted { add { deleted.Add(value); } remove { deleted.Remove(value); } }

        public int Count => Checked().RowsOf(table).Count;

        /// <summary>Finds the row with this key, if the result has it.</summary>
        public bool TryGet(long key, out T row)
        {
            Row found;
            row = Checked().RowsOf(table).TryGetValue(key, out found) ? wrap(found) : default(T);
            return found != null;
        }

        /// <summary>A new list of the rows, in the order of the query's <c>.orderBy()</c>, or by key if it has none.</summary>
        public List<T> Sorted() => Checked().Sorted(table).ConvertAll(row => wrap(row));

        public Enumerator GetEnumerator() => new Enumerator(Checked().RowsOf(table).GetEnumerator(), wrap);
        IEnumerator<T> IEnumerable<T>.GetEnumerator() => GetEnumerator();
        IEnumerator IEnumerable.GetEnumerator() => GetEnumerator();

        Subscription Checked()
        {
            subscription.CheckShown(table);
            return subscription;
        }

        void OnChange(Change change)
        {
            if (change.Table != table) return;
            var onError = subscription.Client.OnError;
            if (change.Old == null) inserted.Emit(wrap(change.New), onError);
            else if (change.New == null) deleted.Emit(wrap(change.Old), onError);
            else updated.Emit(new RowUpdate<T>(wrap(change.Old), wrap(change.New)), onError);
        }

        /// <summary>Goes through the rows in no particular order. It is valid until the next update.</summary>
        public struct Enumerator : IEnumerator<T>
        {
            readonly Func<Row, T> wrap;
            Dictionary<long, Row>.Enumerator rows;

            internal Enumerator(Dictionary<long, Row>.Enumerator rows, Func<Row, T> wrap)
            {
                this.rows = rows;
                this.wrap = wrap;
            }

            public T Current => wrap(rows.Current.Value);
            object IEnumerator.Current => Current;
            public bool MoveNext() => rows.MoveNext();
            public void Dispose() { }
            void IEnumerator.Reset() { throw new NotSupportedException(); }
        }
    }
}
