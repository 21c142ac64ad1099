//! Makes the versions of the shared tables from the shared shard's committed log, on the node of its writer.

use crate::context::NodeContext;
use zonedb_consensus::Log;
use zonedb_format::log::{Batch, Change};
use zonedb_format::record::Payload;
use zonedb_format::shared::Version;
use zonedb_model::{Position, ShardId, rare};
use zonedb_shard::{Rows, Shard, SharedTables};

/// A few milliseconds of work.
const ROWS_PER_POLL: usize = 1000;

/// A copy that follows the shard transaction by transaction, so it may be between two versions.
pub struct Extraction {
    pub draft: SharedTables,
    /// The shard's position that the draft stands for, once `unread` is in it.
    position: Position,
    /// If the draft began empty: the shard's rows that are not in it yet, and their version unless they are between two.
    unread: Option<(Rows, Option<Version>)>,
}

impl Extraction {
    /// Follows the shared shard's log as far as the entry `applied`. Returns whether there is more to do at once.
    pub fn advance(node: &mut NodeContext, shard: Option<&Shard>, log: &Log, applied: u64) -> bool {
        let kept = node.shared.extraction.take();
        let is_readable = |shard: &&Shard| shard.is_writer() && shard.game_version() <= node.game_version();
        let Some(shard) = shard.filter(is_readable) else { return false };
        let kept = kept.filter(|kept| kept.position >= log.base().position);
        let mut extraction = kept.unwrap_or_else(|| Self::begin(node, shard, log));
        let mut latest = extraction.read_rows();
        if extraction.unread.is_none() {
            let (first, mut rows) = (log.first_not(|slot| slot.position <= extraction.position), 0);
            for slot in (first..=applied).filter_map(|index| log.slot(index)) {
                if let Payload::Batch(batch) = slot.payload() {
                    rows += extraction.take(shard.id(), &batch.share(&slot.record), &mut latest);
                }
                if rows >= ROWS_PER_POLL {
                    break;
                }
            }
        }
        let previous = node.shared.version();
        if latest.is_some_and(|latest| node.adopt_shared(latest)) {
            node.announce_shared(previous);
        }
        let has_more = extraction.unread.is_some() || extraction.position < shard.committed();
        node.shared.extraction = Some(extraction);
        has_more
    }

    /// Goes on from the node's copy if it can, and otherwise from the shard's rows.
    fn begin(node: &NodeContext, shard: &Shard, log: &Log) -> Self {
        let from_copy =
            |copy: &SharedTables, position| Extraction { draft: copy.clone(), position, unread: None };
        let copy = node.shared.copy.as_ref();
        if let Some(copy) = copy.filter(|copy| copy.version().position >= log.base().position) {
            return from_copy(copy, copy.version().position);
        }
        let image = shard.image();
        let (position, version) = (image.position(), image.shared_version());
        if let Some(copy) = copy.filter(|copy| Some(copy.version()) == version) {
            return from_copy(copy, position);
        }
        rare!("node: a copy of the shared tables is made from the shard's rows");
        let draft = node.indexed(SharedTables::empty(version.map_or(position, |version| version.position)));
        Extraction { draft, position, unread: Some((image.into_rows(), version)) }
    }

    /// Puts some more of `unread` into the draft. Returns their version once it has them all.
    fn read_rows(&mut self) -> Option<SharedTables> {
        let (rows, version) = self.unread.as_mut()?;
        let changed = version.map_or(self.position, |version| version.position);
        rows.by_ref().take(ROWS_PER_POLL).for_each(|row| self.draft.put(changed, row.id, Some(row.cells)));
        let (_, version) = self.unread.take_if(|(rows, _)| rows.is_empty())?;
        self.draft.complete(version?);
        Some(self.draft.clone())
    }

    /// Takes what is new in a batch, and leaves in `latest` any version that it completes. Returns the work, in rows.
    fn take(&mut self, shard: ShardId, batch: &Batch, latest: &mut Option<SharedTables>) -> usize {
        let mut work = 0;
        for (position, (txn, story)) in (batch.first.0..).map(Position).zip(batch.txns().zip(batch.stories()))
        {
            let (txn, story) = txn.ok().zip(story.ok()).expect("a committed batch can be read");
            work += 1 + txn.changes.len();
            if position <= self.position {
                continue;
            }
            self.position = position;
            for change in txn.changes {
                let (id, cells) = match change {
                    Change::Insert(row) => (row.id, Some(row.cells)),
                    Change::Delete(row) => (row.id, None),
                    Change::Update { id, new, .. } => {
                        let old = self.draft.get(id).expect("only a row that exists is updated");
                        (id, Some(old.view().patch(new.view())))
                    }
                    _ => continue,
                };
                self.draft.put(position, id, cells);
            }
            if story.reads.get(shard) == Some(position) {
                self.draft.complete(Version { position, stamp: txn.stamp });
                *latest = Some(self.draft.clone());
            }
        }
        work
    }
}
