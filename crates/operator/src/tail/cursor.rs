//! How far one shard has been handed on. It turns a feed that may skip and repeat into one that does neither.

use super::{TailFrom, Tailed};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use zonedb_format::feed::{Part, Start};
use zonedb_format::log::{Batch, Story, Txn};
use zonedb_model::{Position, Row, ShardId, Stamp, codec};

/// Something was lost or garbled, so the feed must be opened again.
#[derive(Debug, PartialEq)]
pub struct Trouble;

type Step = Result<Option<Tailed>, Trouble>;

#[derive(Default)]
pub struct Cursor {
    /// `None` until the feed snapshot is whole.
    at: Option<Position>,
    /// The stamp there, once it has been sent anything.
    stamp: Option<Stamp>,
    parts: u32,
    rows: Vec<Row>,
}

impl Cursor {
    pub fn new(from: TailFrom) -> Self {
        Self {
            at: if let TailFrom::After(position) = from { Some(position) } else { None },
            ..Self::default()
        }
    }

    pub fn at(&self) -> Option<Position> {
        self.at
    }

    /// Drops any half of a feed snapshot, and says where a new feed should start.
    pub fn restart(&mut self) -> Start {
        *self = Self { at: self.at, stamp: self.stamp, ..Self::default() };
        match (self.at, self.stamp) {
            (Some(at), Some(stamp)) => Start::AfterStamped(at, stamp),
            (at, _) => at.map_or(Start::FeedSnapshot(None), Start::After),
        }
    }

    pub fn on_part(&mut self, shard: ShardId, index: u32, part: Part) -> Step {
        if self.at.is_some() || index < self.parts {
            return Ok(None);
        }
        if index > self.parts {
            return Err(Trouble);
        }
        self.parts += 1;
        match part {
            Part::Rows(rows) => self.rows.extend(rows),
            Part::Past(_) | Part::Condemned(_) | Part::Lull(_) => {}
            Part::End(outline) => {
                (self.at, self.stamp) = (Some(outline.position), Some(outline.stamp));
                return Ok(Some(Tailed::FeedSnapshot {
                    shard,
                    rows: std::mem::take(&mut self.rows),
                    outline,
                }));
            }
        }
        Ok(None)
    }

    pub fn on_batch(&mut self, shard: ShardId, mut batch: Batch) -> Step {
        let next = self.at.ok_or(Trouble)?.next();
        let repeated = next.0.checked_sub(batch.first.0).ok_or(Trouble)?;
        if repeated >= batch.count.into() {
            return Ok(None);
        }
        if repeated > 0 {
            skip::<Txn>(&mut batch.txns, repeated)?;
            skip::<Story>(&mut batch.stories, repeated)?;
            (batch.first, batch.count) = (next, batch.count - repeated as u32);
        }
        (self.at, self.stamp) = (Some(batch.last()), Some(batch.stamp));
        Ok(Some(Tailed::Batch { shard, batch }))
    }

    /// What was sent before this report and has not come is lost.
    pub fn on_sent(&self, sent: Option<Position>) -> Step {
        if sent > self.at { Err(Trouble) } else { Ok(None) }
    }
}

fn skip<T: DeserializeOwned>(section: &mut Bytes, count: u64) -> Result<(), Trouble> {
    let mut rest = &section[..];
    for _ in 0..count {
        codec::take::<T>(&mut rest).map_err(|_| Trouble)?;
    }
    *section = section.slice_ref(rest);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_format::feed::Outline;
    use zonedb_format::log::Cause;
    use zonedb_model::Timestamp;

    const SHARD: ShardId = ShardId(3);

    fn batch(positions: std::ops::RangeInclusive<u64>) -> Batch {
        let (mut txns, mut stories) = (Vec::new(), Vec::new());
        for at in positions.clone() {
            codec::append(&Txn { stamp: Stamp(at), ..Txn::default() }, &mut txns);
            codec::append(
                &Story { time: Timestamp(at), cause: Cause::Upkeep, ..Story::default() },
                &mut stories,
            );
        }
        let (first, stamp, count) =
            (Position(*positions.start()), Stamp(*positions.end()), positions.count() as u32);
        Batch { first, count, stamp, txns: txns.into(), stories: stories.into(), system_state: Bytes::new() }
    }

    #[test]
    fn a_batch_is_handed_on_from_exactly_the_next_position() {
        let mut cursor = Cursor::new(TailFrom::After(Position(4)));
        assert_eq!(
            cursor.on_batch(SHARD, batch(3..=6)),
            Ok(Some(Tailed::Batch { shard: SHARD, batch: batch(5..=6) }))
        );
        assert_eq!(cursor.on_batch(SHARD, batch(3..=6)), Ok(None));
        assert_eq!(cursor.on_batch(SHARD, batch(8..=9)), Err(Trouble));
        assert_eq!(cursor.on_sent(Some(Position(6))), Ok(None));
        assert_eq!(cursor.on_sent(Some(Position(7))), Err(Trouble));
        assert_eq!(cursor.restart(), Start::AfterStamped(Position(6), Stamp(6)));
    }

    #[test]
    fn a_feed_snapshot_that_lacks_a_part_is_begun_again() {
        let mut cursor = Cursor::new(TailFrom::FeedSnapshot);
        let rows = |id: u64| vec![Row { id: id.into(), cells: Default::default() }];
        let outline = Outline { position: Position(9), ..Outline::default() };
        assert_eq!(cursor.on_part(SHARD, 0, Part::Rows(rows(1))), Ok(None));
        assert_eq!(cursor.on_part(SHARD, 2, Part::End(outline.clone())), Err(Trouble));
        assert_eq!(cursor.on_batch(SHARD, batch(10..=10)), Err(Trouble));

        assert_eq!(cursor.restart(), Start::FeedSnapshot(None));
        assert_eq!(cursor.on_part(SHARD, 0, Part::Rows(rows(2))), Ok(None));
        let feed_snapshot = Tailed::FeedSnapshot { shard: SHARD, rows: rows(2), outline: outline.clone() };
        assert_eq!(cursor.on_part(SHARD, 1, Part::End(outline)), Ok(Some(feed_snapshot)));
    }
}
