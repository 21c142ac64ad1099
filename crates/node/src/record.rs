//! A Raft entry as it is stored and sent: its term, a kind, and a body.
//!
//! A batch is packed by hand so that its sections can be shared with feeds without a copy.

use crate::members::Members;
use bytes::Bytes;
use zonedb_model::codec::{self, Malformed, put_varint, take_bytes, take_varint};
use zonedb_model::log::Batch;
use zonedb_model::{Position, Stamp};

#[derive(Clone, Debug, PartialEq)]
pub enum Payload {
    /// A new writer's first entry.
    Empty,
    Members(Members),
    Batch(Batch),
    /// The directory's first state.
    Founding(Bytes),
    /// A command for the directory.
    Command(Bytes),
}

const EMPTY: u64 = 0;
const MEMBERS: u64 = 1;
const BATCH: u64 = 2;
const FOUNDING: u64 = 3;
const COMMAND: u64 = 4;

pub fn encode(term: u64, payload: &Payload) -> Bytes {
    match payload {
        Payload::Empty => pack(&[term, EMPTY], &[]),
        Payload::Members(members) => pack(&[term, MEMBERS], &[&codec::encode(members)]),
        Payload::Batch(Batch { first, count, stamp, txns, stories, books }) => pack(
            &[term, BATCH, first.0, (*count).into(), stamp.0, txns.len() as u64, stories.len() as u64],
            &[txns, stories, books],
        ),
        Payload::Founding(state) => pack(&[term, FOUNDING], &[state]),
        Payload::Command(command) => pack(&[term, COMMAND], &[command]),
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
pub fn decode(record: &Bytes) -> Result<(u64, Payload), Malformed> {
    let mut rest = &record[..];
    let term = take_varint(&mut rest)?;
    let payload = match take_varint(&mut rest)? {
        EMPTY => Payload::Empty,
        MEMBERS => Payload::Members(codec::decode(rest)?),
        BATCH => Payload::Batch(decode_batch(record, rest)?),
        FOUNDING => Payload::Founding(record.slice_ref(rest)),
        COMMAND => Payload::Command(record.slice_ref(rest)),
        _ => return Err(Malformed),
    };
    if term == 0 { Err(Malformed) } else { Ok((term, payload)) }
}

fn decode_batch(record: &Bytes, mut rest: &[u8]) -> Result<Batch, Malformed> {
    let mut number = || take_varint(&mut rest);
    let (first, count, stamp, txns, stories) = (number()?, number()?, number()?, number()?, number()?);
    if first == 0 || count == 0 || first.checked_add(count).is_none() {
        return Err(Malformed);
    }
    Ok(Batch {
        first: Position(first),
        count: count.try_into().map_err(|_| Malformed)?,
        stamp: Stamp(stamp),
        txns: record.slice_ref(take_bytes(&mut rest, txns)?),
        stories: record.slice_ref(take_bytes(&mut rest, stories)?),
        books: record.slice_ref(rest),
    })
}
