//! Keeps a token good whose client has missed only empty transactions that are no lull.
//!
//! Searches for rows make such transactions, and so do closings until an upgrade from release 0.3 is finalized. A replica
//! remembers whether the last ones that it trimmed were empty, and sends a gateway blanks in their place.

use zonedb_consensus::Log;
use zonedb_format::log::{Batch, Lull, Txn};
use zonedb_format::record::Payload;
use zonedb_format::sifting::blanks;
use zonedb_model::{Position, Stamp, codec};

/// A mirror takes memory for each blank.
const BLANKS_MAX: u64 = 1 << 16;

/// The empty transactions that a log has trimmed last.
#[derive(Default)]
pub struct EmptyRun(Option<Lull>);

impl EmptyRun {
    /// Call before the log is trimmed.
    pub fn note_trim(&mut self, log: &Log, through: u64) {
        self.0 = self.ending_at(log, through);
    }

    /// If all was empty from `position` through the entry `index`: the stamp before that run, and blanks for it.
    pub fn blanks_after(&self, log: &Log, position: Position, index: u64) -> Option<(Stamp, Batch)> {
        let end = log.base_at(index).filter(|end| position < end.position)?;
        let run = self.ending_at(log, index).filter(|run| run.covers(position))?;
        let count = Some(run.last.0 - run.after.0).filter(|count| *count <= BLANKS_MAX)? as u32;
        let (first, stamp, txns) = (run.after.next(), end.stamp, blanks(count, end.stamp).into());
        Some((run.stamp, Batch { first, count, stamp, txns, ..Batch::default() }))
    }

    fn ending_at(&self, log: &Log, index: u64) -> Option<Lull> {
        let (base, last) = (log.base(), log.base_at(index)?.position);
        for index in (base.id.index + 1..=index).rev() {
            let Payload::Batch(batch) = log.slot(index)?.payload() else { continue };
            let txns =
                (batch.first.0..).zip(codec::each::<Txn>(batch.txns).collect::<Result<Vec<_>, _>>().ok()?);
            let others = txns.filter(|(_, txn)| *txn != Txn { stamp: txn.stamp, ..Txn::default() });
            if let Some((after, Txn { stamp, .. })) = others.last() {
                return Some(Lull { after: Position(after), stamp, last });
            }
        }
        let trimmed = self.0.filter(|run| run.last == base.position);
        Some(Lull { last, ..trimmed.unwrap_or(Lull { after: base.position, stamp: base.stamp, last }) })
    }
}
