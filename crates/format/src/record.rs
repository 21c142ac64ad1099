//! A Raft entry as it is stored and sent: its term, a kind, and a body.
//!
//! A batch is packed by hand so that its sections can be shared with feeds without a copy.

use crate::log::Batch;
use crate::members::Members;
use bytes::Bytes;
use zonedb_model::codec::{self, Malformed, put_varint, take_bytes, take_varint};
use zonedb_model::{Position, Stamp, TimelineId};

#[derive(Clone, Debug, PartialEq)]
pub enum Payload<'a> {
    /// A new writer's first entry.
    Empty,
    Members(Members),
    Batch(BatchRef<'a>),
    /// The directory's first state.
    Founding(&'a [u8]),
    /// A command for the directory.
    Command(&'a [u8]),
    /// For the directory: the logical clock is about to start, above this stamp. From cluster version 2 on, the highest
    /// stamp in each shard's logs follows.
    Timeline(TimelineId, Stamp, Vec<Stamp>),
    /// A backup's mark, which only logs of format 4 have. It does nothing.
    Retired,
}

/// A [`Batch`], read where it lies.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BatchRef<'a> {
    pub first: Position,
    pub count: u32,
    pub stamp: Stamp,
    pub txns: &'a [u8],
    pub stories: &'a [u8],
    pub system_state: &'a [u8],
}

impl<'a> BatchRef<'a> {
    pub fn of(Batch { first, count, stamp, txns, stories, system_state }: &'a Batch) -> Self {
        Self { first: *first, count: *count, stamp: *stamp, txns, stories, system_state }
    }

    pub fn last(self) -> Position {
        Position(self.first.0 + u64::from(self.count) - 1)
    }

    /// Shares the memory of `record`, which it must have been read from.
    pub fn share(self, record: &Bytes) -> Batch {
        let [txns, stories, system_state] =
            [self.txns, self.stories, self.system_state].map(|it| record.slice_ref(it));
        Batch { first: self.first, count: self.count, stamp: self.stamp, txns, stories, system_state }
    }
}

const EMPTY: u64 = 0;
const MEMBERS: u64 = 1;
const BATCH: u64 = 2;
const FOUNDING: u64 = 3;
const COMMAND: u64 = 4;
const RETIRED: u64 = 5;
const TIMELINE: u64 = 6;
const TIMELINE_WITH_ENDS: u64 = 7;

pub fn encode(term: u64, payload: &Payload) -> Bytes {
    match payload {
        Payload::Empty => pack(&[term, EMPTY], &[]),
        Payload::Members(members) => pack(&[term, MEMBERS], &[&codec::encode(members)]),
        Payload::Batch(BatchRef { first, count, stamp, txns, stories, system_state }) => pack(
            &[term, BATCH, first.0, (*count).into(), stamp.0, txns.len() as u64, stories.len() as u64],
            &[txns, stories, system_state],
        ),
        Payload::Founding(state) => pack(&[term, FOUNDING], &[state]),
        Payload::Command(command) => pack(&[term, COMMAND], &[command]),
        Payload::Timeline(id, floor, ends) if ends.is_empty() => pack(&[term, TIMELINE, id.0, floor.0], &[]),
        Payload::Timeline(id, floor, ends) => {
            pack(&[term, TIMELINE_WITH_ENDS], &[&codec::encode(&(id, floor, ends))])
        }
        Payload::Retired => pack(&[term, RETIRED], &[]),
    }
}

/// Takes exactly the memory that it needs, since a record is kept for the whole retention.
fn pack(numbers: &[u64], sections: &[&[u8]]) -> Bytes {
    let head: usize = numbers.iter().map(|number| (number | 1).ilog2() as usize / 7 + 1).sum();
    let mut out = Vec::with_capacity(head + sections.iter().map(|section| section.len()).sum::<usize>());
    numbers.iter().for_each(|number| put_varint(*number, &mut out));
    sections.iter().for_each(|section| out.extend_from_slice(section));
    out.into()
}

/// The record's term, and what it holds.
pub fn decode(mut rest: &[u8]) -> Result<(u64, Payload<'_>), Malformed> {
    let term = take_varint(&mut rest)?;
    let payload = match take_varint(&mut rest)? {
        EMPTY => Payload::Empty,
        MEMBERS => Payload::Members(Members::checked(codec::decode(rest)?)?),
        BATCH => Payload::Batch(decode_batch(rest)?),
        FOUNDING => Payload::Founding(rest),
        COMMAND => Payload::Command(rest),
        TIMELINE => codec::decode(rest).map(|(id, floor)| Payload::Timeline(id, floor, Vec::new()))?,
        TIMELINE_WITH_ENDS => {
            codec::decode(rest).map(|(id, floor, ends)| Payload::Timeline(id, floor, ends))?
        }
        RETIRED => Payload::Retired,
        _ => return Err(Malformed),
    };
    if term == 0 { Err(Malformed) } else { Ok((term, payload)) }
}

/// Whether the record is a membership. It reads only the first few bytes.
pub fn is_membership(mut record: &[u8]) -> bool {
    take_varint(&mut record).and_then(|_| take_varint(&mut record)).is_ok_and(|kind| kind == MEMBERS)
}

fn decode_batch(mut rest: &[u8]) -> Result<BatchRef<'_>, Malformed> {
    let mut number = || take_varint(&mut rest);
    let (first, count, stamp, txns, stories) = (number()?, number()?, number()?, number()?, number()?);
    if first == 0 || count == 0 || first.checked_add(count).is_none() {
        return Err(Malformed);
    }
    Ok(BatchRef {
        first: Position(first),
        count: count.try_into().map_err(|_| Malformed)?,
        stamp: Stamp(stamp),
        txns: take_bytes(&mut rest, txns)?,
        stories: take_bytes(&mut rest, stories)?,
        system_state: rest,
    })
}
