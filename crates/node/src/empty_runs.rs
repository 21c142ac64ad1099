//! Keeps a token good whose client has missed only empty transactions that the shard has not noted as a lull.
//!
//! Calls that change nothing make such transactions. A replica remembers whether the last ones that it trimmed were empty,
//! and tells a gateway of them as a lull.
//!
//! A log that was put back fills its lost positions again, and only their later stamps tell a token so. A lull has just
//! the stamp at its start. So each writer's first transaction begins a new one.

use crate::feed_snapshot::noted_lull;
use zonedb_consensus::Log;
use zonedb_format::log::{Lull, Txn};
use zonedb_format::record::Payload;
use zonedb_model::{Position, codec};

/// The empty transactions that a log has trimmed last.
#[derive(Clone, Default)]
pub struct EmptyRun {
    /// One for each writer, in order.
    lulls: Vec<Lull>,
    /// That of the last one's writer, if it is known.
    term: Option<u64>,
}

impl EmptyRun {
    /// Call before the log is trimmed.
    pub fn note_trim(&mut self, log: &Log, through: u64) {
        if log.base_at(through).is_none_or(|end| end.position > log.base().position) {
            *self = self.ending_at(log, through).unwrap_or_default();
        }
    }

    /// The lulls that lead through the entry `index`, if that is beyond `position`. A gateway takes their start for the
    /// last change, so it needs them even if they begin after that position.
    pub fn between(&self, log: &Log, position: Position, index: u64) -> Option<Vec<Lull>> {
        log.base_at(index).filter(|end| position < end.position)?;
        Some(self.ending_at(log, index)?.lulls)
            .filter(|lulls| lulls.len() > 1 || lulls.iter().any(|it| it.after < it.last))
    }

    fn ending_at(&self, log: &Log, index: u64) -> Option<Self> {
        let (mut run, mut entries) = (self.ending_at_base(log, index), Vec::new());
        for index in (log.base().id.index + 1..=index).rev() {
            let slot = log.slot(index)?;
            let Payload::Batch(batch) = slot.payload() else { continue };
            let txns = codec::each::<Txn>(batch.txns).collect::<Result<Vec<_>, _>>().ok()?;
            let other = txns.iter().rposition(|txn| !txn.is_empty());
            let offset = other.unwrap_or(0);
            let Some(&Txn { stamp, .. }) = txns.get(offset) else { continue };
            let after = Position(batch.first.0 + offset as u64);
            entries.push((slot.term, Lull { after, stamp, last: slot.position }));
            if other.is_some() {
                run = Self::default();
                break;
            }
        }
        for (term, lull) in entries.into_iter().rev() {
            match run.lulls.last_mut().filter(|_| run.term == Some(term)) {
                Some(latest) => latest.last = lull.last,
                None => run.lulls.push(lull),
            }
            run.term = Some(term);
        }
        run.lulls.drain(..run.lulls.len().saturating_sub(Lull::KEPT));
        Some(run)
    }

    /// After a restart, only the notes of the entries up to `index` tell of it.
    fn ending_at_base(&self, log: &Log, index: u64) -> Self {
        let (base, last) = (log.base(), log.base().position);
        if self.lulls.last().is_some_and(|it| it.last == last) {
            return self.clone();
        }
        let noted = noted_lull(log, base.id.index + 1..index + 1).filter(|it| it.covers(last));
        let (after, stamp) = noted.map_or((last, base.stamp), |it| (it.after, it.stamp));
        Self { lulls: vec![Lull { after, stamp, last }], term: None }
    }
}
