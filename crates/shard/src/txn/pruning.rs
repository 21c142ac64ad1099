//! Forgets the pointers and the records of calls that nobody will ask about again.

use crate::limits::{PRUNING_PAUSE, SLICES_PER_PRUNING};
use crate::txn::transaction::Transaction;
use crate::writer::pruning::Pruning;
use crate::writer::slices::walk;
use std::collections::BTreeMap;
use zonedb_format::shard::mail::Content;
use zonedb_format::shard::system_change::{Exchange, SystemChange};
use zonedb_model::{Timestamp, rare};

impl Transaction<'_> {
    /// Pruning rides on other transactions, so an idle shard logs nothing.
    #[inline]
    pub fn prune_if_due(&mut self) {
        // The transactions of one turn have the same time.
        if self.writer.age.last_reading != Some(self.wall) {
            self.prune();
        }
    }

    /// Counts the time that has passed. If nothing has pruned in this turn yet, nothing will.
    pub fn count_age(&mut self) {
        let (wall, life) = (self.wall, self.writer.limits.session_life);
        self.writer.age.observe(wall, life);
        if let Some(age) = self.writer.age.to_note(self.state, wall, life) {
            self.spare_payer(|tx| tx.note(SystemChange::Age(Some(age))));
        }
    }

    fn prune(&mut self) {
        self.count_age();
        let (wall, limits) = (self.wall, &self.writer.limits);
        let (round, count) = (limits.pointer_life / 4, SLICES_PER_PRUNING * limits.slice_rows);
        let pruning = &mut self.writer.pruning;
        if (wall - pruning.last).max(pruning.last - wall)
            < if pruning.is_over() { round } else { PRUNING_PAUSE }
        {
            return;
        }
        if pruning.is_over() {
            *pruning = Pruning::START;
            self.writer.move_budgets.prune(wall);
            self.writer.payers.prune(wall);
        }
        self.writer.pruning.last = wall;
        self.writer.payers.prune_ledger(&mut self.writer.pruning.payers, count, wall);
        self.prune_pointers(count);
        self.prune_calls(count);
        self.prune_archives(count);
        self.prune_exchanges(count);
        self.prune_turns(count);
    }

    /// A row's home may still point here, if the row's next shard has stopped. It is therefore told what this shard
    /// forgets, or the two would pass whatever is for that row to and fro.
    fn prune_pointers(&mut self, count: usize) {
        let state = &*self.state;
        let pointers = walk(&state.system_state.pointers, &mut self.writer.pruning.pointers, count);
        let expired = pointers.into_iter().filter(|(row, pointer)| {
            let in_transit =
                || pointer.seq.and_then(|seq| state.system_state.outbox.get(&pointer.to)?.get(seq)).is_some();
            self.wall - pointer.since >= self.writer.limits.pointer_life
                && !state.is_home_of(*row)
                && !in_transit()
        });
        let mut forwardings = BTreeMap::<_, Vec<_>>::new();
        for (row, pointer) in Vec::from_iter(expired.map(|(row, it)| (row, *it))) {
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

    fn prune_calls(&mut self, count: usize) {
        let (state, long_ago) = (&*self.state, self.writer.age.long_ago());
        let (mut absent, mut expired) = (Vec::new(), Vec::new());
        for (row, calls) in walk(&state.system_state.calls, &mut self.writer.pruning.calls, count) {
            // Anyone can call keys that have no row, so their records must not stay for ever.
            if !state.rows.contains_key(&row) && calls.latest_birth() < long_ago {
                absent.push((row, calls.latest_birth()));
            } else if let Some(through) = calls.expired_through(long_ago, self.writer.limits.sessions_kept) {
                expired.push((row, through));
            }
        }
        for (row, born) in absent {
            rare!("shard: calls to an absent row forgotten");
            self.note(SystemChange::Calls(row, None));
            self.forget_through(born);
        }
        for (row, through) in expired {
            rare!("shard: sessions forgotten");
            self.note(SystemChange::CallsExpired(row, through));
        }
    }

    fn prune_archives(&mut self, count: usize) {
        let long_ago = self.writer.age.long_ago();
        let archives = walk(&self.state.system_state.archives, &mut self.writer.pruning.archives, count);
        let expired = archives.into_iter().flat_map(|(row, archives)| {
            let births = archives.iter().map(move |archive| (row, archive.latest_birth));
            births.take_while(|(_, born)| *born < long_ago)
        });
        for (row, born) in Vec::from_iter(expired) {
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
    fn prune_exchanges(&mut self, count: usize) {
        let long_ago = self.writer.age.long_ago();
        let is_old =
            |exchange: &Exchange| matches!(exchange, Exchange::Concluded { at, .. } if *at < long_ago);
        let exchanges = walk(&self.state.system_state.exchanges, &mut self.writer.pruning.exchanges, count);
        let old = exchanges.into_iter().filter(|(_, exchange)| is_old(exchange));
        for position in Vec::from_iter(old.map(|(position, _)| position)) {
            rare!("shard: an exchange's outcome expired");
            self.note(SystemChange::Exchange(position, None));
        }
    }
}
