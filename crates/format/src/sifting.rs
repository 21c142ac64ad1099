//! Transactions on their way through a [`FeedFilter`], and what a reader gets of them.
//!
//! A batch is read once, into a [`Digest`], however many readers sift it. A transaction of which nothing is left
//! is a *blank*. It keeps its stamp, by which a reader tells whether it belongs to a frame.

use crate::FeedFilter;
use crate::log::{Change, LoneUpdate, Txn};
use zonedb_model::codec::{self, Malformed};
use zonedb_model::{RowId, Stamp};

/// A batch's transactions, each with its bytes.
pub struct Digest<'a>(Vec<(&'a [u8], Shape)>);

enum Shape {
    LoneUpdate(RowId, Stamp),
    Other(Box<Txn>),
}

impl<'a> Digest<'a> {
    pub fn of(mut txns: &'a [u8], count: u32) -> Result<Self, Malformed> {
        let mut pieces = Vec::with_capacity(txns.len().min(count as usize));
        while !txns.is_empty() {
            let start = txns;
            let shape = if let Some(update) = LoneUpdate::take(&mut txns) {
                Shape::LoneUpdate(update.id, update.stamp)
            } else {
                Shape::Other(codec::take(&mut txns)?)
            };
            pieces.push((&start[..start.len() - txns.len()], shape));
        }
        Ok(Self(pieces))
    }
}

/// What one reader's feed filter has left of consecutive batches.
#[derive(Default)]
pub struct Sifted {
    bytes: Vec<u8>,
    news: bool,
}

impl Sifted {
    /// For a reader that takes everything.
    pub fn add_whole(&mut self, txns: &[u8]) {
        self.bytes.extend_from_slice(txns);
        self.news = true;
    }

    pub fn add(&mut self, digest: &Digest, feed_filter: FeedFilter) {
        for (bytes, shape) in &digest.0 {
            match shape {
                Shape::LoneUpdate(row, _) if feed_filter.carries(*row) => self.add_whole(bytes),
                Shape::LoneUpdate(_, stamp) => {
                    codec::append(&Txn { stamp: *stamp, ..Txn::default() }, &mut self.bytes)
                }
                Shape::Other(txn) => self.add_part_of(txn, feed_filter),
            }
        }
    }

    fn add_part_of(&mut self, txn: &Txn, feed_filter: FeedFilter) {
        let mut kept = Txn {
            stamp: txn.stamp,
            dependencies: txn.dependencies.clone(),
            received: txn.received,
            ..Txn::default()
        };
        for change in &txn.changes {
            let passes = feed_filter.carries(change.row());
            self.news |= passes;
            match change {
                Change::Depart { transit, .. } if !passes => {
                    kept.changes.push(Change::Depart { transit: transit.clone(), old: None })
                }
                _ if passes
                    || matches!(change, Change::Release(_) | Change::Expect(_) | Change::Complete(_))
                    || matches!(change, Change::Give(_) | Change::Land(_)) =>
                {
                    kept.changes.push(change.clone())
                }
                _ => {}
            }
        }
        codec::append(&kept, &mut self.bytes);
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Whether it has a change that the reader asked for. The rest only keeps the reader's frontiers moving.
    pub fn has_news(&self) -> bool {
        self.news
    }

    pub fn finish(self) -> Vec<u8> {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::Dependency;
    use zonedb_model::{Cells, Key, Position, ShardId, TableId, Value};

    fn update(stamp: u64, table: u16) -> Txn {
        let (id, new) = (RowId::new(TableId(table as _), Key(7)), Cells::numbered([Value::Int(9)]));
        let changes = [Change::Update { id, old: Cells::default(), new }].into();
        Txn { stamp: Stamp(stamp), changes, ..Txn::default() }
    }

    #[test]
    fn blanks_keep_their_stamps_and_needs() {
        let dependencies = vec![Dependency { shard: ShardId(1), was: Position(0), now: Position(4) }];
        let needy = Txn { dependencies: dependencies.clone(), ..update(50, 1) };
        let batches = [
            vec![update(10, 1), update(20, 1)],
            vec![update(30, 1), update(40, 2), needy, update(60, 1), update(70, 1)],
        ];
        let mut sifted = Sifted::default();
        for (batch, has_news) in batches.iter().zip([false, true]) {
            let bytes: Vec<u8> = batch.iter().flat_map(codec::encode).collect();
            sifted.add(&Digest::of(&bytes, batch.len() as u32).unwrap(), FeedFilter::of([TableId(2)]));
            assert_eq!(sifted.has_news(), has_news);
        }
        let got: Result<Vec<_>, _> = codec::each::<Txn>(&sifted.finish()).collect();
        let bare = |stamp, dependencies| Txn { stamp: Stamp(stamp), dependencies, ..Txn::default() };
        let wanted = [
            bare(10, vec![]),
            bare(20, vec![]),
            bare(30, vec![]),
            update(40, 2),
            bare(50, dependencies),
            bare(60, vec![]),
            bare(70, vec![]),
        ];
        assert_eq!(got.unwrap(), wanted);
    }

    #[test]
    fn sifting_twice_leaves_what_the_narrower_feed_filter_would() {
        let txns =
            [1, 1, 2, 3, 1, 2, 1, 3, 1].into_iter().zip(1..).map(|(table, stamp)| update(stamp, table));
        let whole: Vec<u8> = txns.flat_map(|txn| codec::encode(&txn)).collect();
        let sift = |txns: &[u8], tables: &[u16]| {
            let mut sifted = Sifted::default();
            sifted.add(&Digest::of(txns, 9).unwrap(), FeedFilter::of(tables.iter().copied().map(TableId)));
            sifted.finish()
        };
        assert_eq!(sift(&sift(&whole, &[2, 3]), &[3]), sift(&whole, &[3]));
    }
}
