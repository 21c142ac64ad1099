//! Keeps a token good whose client has missed only empty transactions that are no lull.
//!
//! Searches for rows make such transactions, and so do closings until an upgrade from release 0.3 is finalized. A replica
//! remembers whether the last ones that it trimmed were empty, and tells a gateway of them as a lull. Release 0.3 cannot
//! decode one, so until then it sends blanks in their place.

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

    /// The run that leads from `position` through the entry `index`, if all in between was empty.
    pub fn between(&self, log: &Log, position: Position, index: u64) -> Option<Lull> {
        log.base_at(index).filter(|end| position < end.position)?;
        self.ending_at(log, index).filter(|run| run.covers(position))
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

/// What stands for a run that ends at `stamp`, unless it is too long.
pub fn blanks_for(run: Lull, stamp: Stamp) -> Option<Batch> {
    let count = Some(run.last.0 - run.after.0).filter(|count| *count <= BLANKS_MAX)? as u32;
    Some(Batch {
        first: run.after.next(),
        count,
        stamp,
        txns: blanks(count, stamp).into(),
        ..Batch::default()
    })
}
