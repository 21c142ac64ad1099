//! Transactions on their way through a [`FeedFilter`], and what a reader gets of them.
//!
//! A batch is read once, into a [`Digest`], however many readers sift it. A transaction of which nothing is left
//! is a *blank*. It keeps its stamp, by which a reader tells whether it belongs to a frame.
//!
//! Nodes of release 0.3 send a run of blanks as one number, without their stamps. A reader gives each of those the
//! lowest that it could have had. The last transaction of a batch always has its own stamp.

use crate::FeedFilter;
use crate::log::{Change, LoneUpdate, Txn};
use zonedb_model::codec::{self, Malformed, take_varint};
use zonedb_model::{RowId, Stamp};

/// A run begins with this, where a transaction would have its stamp, which is never 0.
const RUN: u8 = 0;

/// What the `txns` of a batch on a feed are made of. The log's own have no runs.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Txn(Txn),
    Blanks(u32),
}

impl Step {
    /// How many positions it takes.
    pub fn count(&self) -> u64 {
        if let Self::Blanks(count) = *self { count.into() } else { 1 }
    }
}

/// It ends after the first error.
pub fn steps(mut txns: &[u8]) -> impl Iterator<Item = Result<Step, Malformed>> {
    std::iter::from_fn(move || {
        let step = match take_blanks(&mut txns) {
            None if txns.is_empty() => return None,
            Some(count) => Ok(Step::Blanks(count)),
            None => codec::take(&mut txns).map(Step::Txn),
        };
        Some(step.inspect_err(|_| txns = &[]))
    })
}

/// Takes a run off `txns`, if one is next. A transaction always follows it.
#[inline]
pub fn take_blanks(txns: &mut &[u8]) -> Option<u32> {
    let mut rest = txns.strip_prefix(&[RUN])?;
    let count = take_varint(&mut rest).ok()?.try_into().ok()?;
    *txns = rest;
    Some(count)
}

/// The steps of `count` blanks, of which the last has this stamp.
pub fn blanks(count: u32, stamp: Stamp) -> Vec<u8> {
    let mut bytes = if count > 1 { codec::encode(&(RUN, count - 1)) } else { Vec::new() };
    codec::append(&Txn { stamp, ..Txn::default() }, &mut bytes);
    bytes
}

/// A batch's transactions, each with its bytes.
pub struct Digest<'a>(Vec<(&'a [u8], Shape)>);

enum Shape {
    LoneUpdate(RowId, Stamp),
    Other(Box<Txn>),
    /// A run that an earlier feed filter has left.
    Blanks,
}

impl<'a> Digest<'a> {
    pub fn of(mut txns: &'a [u8], count: u32) -> Result<Self, Malformed> {
        let mut pieces = Vec::with_capacity(txns.len().min(count as usize));
        while !txns.is_empty() {
            let start = txns;
            let shape = if let Some(update) = LoneUpdate::take(&mut txns) {
                Shape::LoneUpdate(update.id, update.stamp)
            } else if take_blanks(&mut txns).is_some() {
                Shape::Blanks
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
                Shape::Blanks => self.bytes.extend_from_slice(bytes),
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
        let got: Result<Vec<_>, _> = steps(&sifted.finish()).collect();
        let bare =
            |stamp, dependencies| Step::Txn(Txn { stamp: Stamp(stamp), dependencies, ..Txn::default() });
        let wanted = [
            bare(10, vec![]),
            bare(20, vec![]),
            bare(30, vec![]),
            Step::Txn(update(40, 2)),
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
