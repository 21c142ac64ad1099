//! Forgets the pointers and the records of calls that nobody will ask about again.

use crate::limits::rows_per_pruning;
use crate::txn::transaction::Transaction;
use std::collections::BTreeMap;
use zonedb_format::shard::mail::Content;
use zonedb_format::shard::system_change::{Exchange, SystemChange};
use zonedb_model::{Timestamp, rare};

impl Transaction<'_> {
    /// Pruning rides on other transactions, so an idle shard logs nothing.
    pub fn prune_if_due(&mut self) {
        self.writer.age.observe(self.wall, self.writer.limits.session_life);
        let last = self.writer.last_pruned;
        if (self.wall - last).max(last - self.wall) >= self.writer.limits.pointer_life / 4 {
            self.writer.last_pruned = self.wall;
            self.prune_pointers();
            self.prune_calls();
            self.prune_sessions();
            self.prune_archives();
            self.prune_exchanges();
            self.prune_turns();
            self.writer.move_budgets.prune(self.wall);
            self.writer.payers.prune(self.wall);
        }
    }

    /// A row's home may still point here, if the row's next shard has stopped. It is therefore told what this shard
    /// forgets, or the two would pass whatever is for that row to and fro.
    fn prune_pointers(&mut self) {
        let state = &*self.state;
        let expired = state.system_state.pointers.iter().filter(|(row, pointer)| {
            let in_transit =
                || pointer.seq.and_then(|seq| state.system_state.outbox.get(&pointer.to)?.get(seq)).is_some();
            self.wall - pointer.since >= self.writer.limits.pointer_life
                && !state.is_home_of(**row)
                && !in_transit()
        });
        let mut forwardings = BTreeMap::<_, Vec<_>>::new();
        for (row, pointer) in expired
            .map(|(&row, &it)| (row, it))
            .take(rows_per_pruning(state.system_state.pointers.len()))
            .collect::<Vec<_>>()
        {
            rare!("shard: pointer expired");
            self.note(SystemChange::Pointer(row, None));
            let home = self.state.home(row.key());
            if pointer.to != home {
                forwardings.entry(home).or_default().push((row, pointer.to, pointer.hops));
            }
        }
        for (home, rows) in forwardings {
            self.post(home, Content::Forwardings(rows));
        }
    }

    /// Anyone can call keys that have no row, so their records must not stay for ever.
    fn prune_calls(&mut self) {
        let state = &*self.state;
        let absent = state.system_state.calls.iter().filter(|(row, _)| !state.rows.contains_key(row));
        let births = absent.map(|(&row, calls)| (row, calls.latest_birth()));
        let old = births.filter(|&(_, born)| born < self.writer.age.long_ago());
        for (row, born) in old.take(rows_per_pruning(state.system_state.calls.len())).collect::<Vec<_>>() {
            rare!("shard: calls to an absent row forgotten");
            self.note(SystemChange::Calls(row, None));
            self.forget_through(born);
        }
    }

    fn prune_sessions(&mut self) {
        let (long_ago, limits) = (self.writer.age.long_ago(), &self.writer.limits);
        let records = self.state.system_state.calls.iter();
        let expired = records
            .filter_map(|(&row, calls)| Some((row, calls.expired_through(long_ago, limits.sessions_kept)?)));
        for (row, through) in
            expired.take(rows_per_pruning(self.state.system_state.calls.len())).collect::<Vec<_>>()
        {
            rare!("shard: sessions forgotten");
            self.note(SystemChange::CallsExpired(row, through));
        }
    }

    fn prune_archives(&mut self) {
        let long_ago = self.writer.age.long_ago();
        let expired = self.state.system_state.archives.iter().flat_map(|(&row, archives)| {
            let births = archives.iter().map(move |archive| (row, archive.latest_birth));
            births.take_while(|(_, born)| *born < long_ago)
        });
        for (row, born) in
            expired.take(rows_per_pruning(self.state.system_state.archives.len())).collect::<Vec<_>>()
        {
            rare!("shard: archive expired");
            self.note(SystemChange::ArchiveExpired(row));
            self.forget_through(born);
        }
    }

    fn forget_through(&mut self, born: Timestamp) {
        if born > self.state.system_state.forgotten {
            self.note(SystemChange::Forgotten(born));
        }
    }

    /// Forgets the outcomes that nobody has settled, once they are as old as a session that a row would forget.
    pub fn prune_exchanges(&mut self) {
        let long_ago = self.writer.age.long_ago();
        let is_old =
            |exchange: &Exchange| matches!(exchange, Exchange::Concluded { at, .. } if *at < long_ago);
        let old = self.state.system_state.exchanges.iter().filter(|(_, exchange)| is_old(exchange));
        for position in old
            .map(|(position, _)| *position)
            .take(rows_per_pruning(self.state.system_state.exchanges.len()))
            .collect::<Vec<_>>()
        {
            rare!("shard: an exchange's outcome expired");
            self.note(SystemChange::Exchange(position, None));
        }
    }
}
