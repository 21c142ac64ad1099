//! One shard's state machine.
#![allow(unused, clippy::todo)]

use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_model::codec::Malformed;
use zonedb_model::feed::Outline;
use zonedb_model::log::{Batch, Letter};
use zonedb_model::logic::Logic;
use zonedb_model::request::{Answer, Decline, Request};
use zonedb_model::schema::Schema;
use zonedb_model::*;

/// What a writer is lent for each input. `schema` and `logic` must be of one published game.
pub struct Context<'a> {
    pub wall: Timestamp,
    pub schema: &'a Schema,
    pub logic: &'a mut dyn Logic,
}

/// The bounds that a simulation makes small. Only writers read them, so replicas may differ.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Limits {
    pub queue_bytes: usize,
}

/// A reply, to be sent once the shard has committed `until`, and dropped if the writer is deposed first.
#[derive(Clone, Debug, PartialEq)]
pub struct Held {
    pub until: Position,
    pub result: Result<Answer, Decline>,
}

/// One item of the numbered queue from one shard to another. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub from: ShardId,
    pub to: ShardId,
    pub seq: Seq,
    pub position: Position,
    pub stamp: Stamp,
}

impl Envelope {
    /// About what it takes on the wire.
    pub fn bytes(&self) -> usize {
        todo!()
    }
}

/// Shard `from` has committed the taking of every envelope from `to` up to `seq`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ack {
    pub from: ShardId,
    pub to: ShardId,
    pub seq: Seq,
    pub position: Position,
    pub stamp: Stamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reception {
    /// `commit` will yield its acknowledgement.
    Taken,
    /// It was taken before. Answer with `Shard::ack`.
    Repeat,
    /// An earlier one is missing, so it was dropped.
    Gap,
}

/// What a commit has made ready to send.
#[derive(Debug, Default, PartialEq)]
pub struct News {
    /// The destinations that have new `envelopes`.
    pub posted: Vec<ShardId>,
    /// At most one for each source.
    pub acks: Vec<Ack>,
}

pub struct Shard {}

impl Shard {
    /// An empty follower at position 0.
    pub fn new(id: ShardId, grid: Grid) -> Self {
        todo!()
    }
    /// A follower, from `Image::encode`. The caller checks the checksum.
    pub fn restore(id: ShardId, grid: Grid, checkpoint: &[u8]) -> Result<Self, Malformed> {
        todo!()
    }
    pub fn id(&self) -> ShardId {
        todo!()
    }
    /// The last transaction made or applied, committed or not.
    pub fn position(&self) -> Position {
        todo!()
    }
    pub fn committed(&self) -> Position {
        todo!()
    }
    pub fn row_count(&self) -> usize {
        todo!()
    }
    pub fn is_writer(&self) -> bool {
        todo!()
    }
    /// The state at `committed()`, also on a writer with an uncommitted tail.
    pub fn image(&self) -> Image {
        todo!()
    }

    /// Follower: takes the next committed batch. After an error the shard must be thrown away.
    pub fn apply(&mut self, batch: &Batch) -> Result<(), Malformed> {
        todo!()
    }
    /// Becomes the writer, once every batch of earlier writers has been applied.
    pub fn lead(&mut self, limits: Limits, seed: u64) {
        todo!()
    }
    /// Undoes everything after `committed()`, and becomes a follower. What does commit later goes to `apply`.
    pub fn step_down(&mut self) {
        todo!()
    }

    pub fn request(&mut self, context: &mut Context, request: &Request) -> Held {
        todo!()
    }
    pub fn receive(&mut self, context: &mut Context, envelope: &Envelope) -> Reception {
        todo!()
    }
    /// Releases what the acknowledgement covers. Old and repeated ones do nothing.
    pub fn acknowledge(&mut self, wall: Timestamp, ack: Ack) {
        todo!()
    }
    /// Runs a bounded number of due timers, local messages and lease expiries.
    pub fn tick(&mut self, context: &mut Context, on_map: &dyn Fn(GatewayId) -> bool) {
        todo!()
    }
    /// When `tick` next has work, by the wall clock. It may be in the past, and any input may change it. Cheap.
    pub fn next_deadline(&self) -> Option<Timestamp> {
        todo!()
    }
    /// The next batch to replicate. Call it until it gives `None`: a batch is cut at about 128 KiB.
    pub fn seal(&mut self) -> Option<Batch> {
        todo!()
    }
    /// Writer: its own batches have committed up to `position`, the last of one of them.
    pub fn commit(&mut self, position: Position) -> News {
        todo!()
    }
    /// The size of all batches after `committed()`, sealed or not.
    pub fn uncommitted_bytes(&self) -> usize {
        todo!()
    }
    /// The lines that the game has logged since they were last taken. Bounded.
    pub fn take_lines(&mut self) -> Vec<String> {
        todo!()
    }

    /// The shards for which there are unacknowledged envelopes. A new writer starts its couriers from this.
    pub fn destinations(&self) -> Vec<ShardId> {
        todo!()
    }
    /// The committed, unacknowledged envelopes for `to` that are numbered above `after`, in order.
    pub fn envelopes(&self, to: ShardId, after: Seq) -> impl Iterator<Item = &Envelope> {
        [].iter()
    }
    /// The acknowledgement for `source`, unless it has yet to commit, in which case `commit` yields it.
    pub fn ack(&self, source: ShardId) -> Option<Ack> {
        todo!()
    }
}

/// A shard's state, frozen at a committed position. It is `Send + Sync`, and shares the rows' bytes.
#[derive(Clone, Debug, PartialEq)]
pub struct Image {}

impl Image {
    pub fn position(&self) -> Position {
        todo!()
    }
    pub fn stamp(&self) -> Stamp {
        todo!()
    }
    /// A checkpoint, for `Shard::restore`.
    pub fn encode(&self) -> Vec<u8> {
        todo!()
    }
    /// With `stamp_before_past` set to `stamp`.
    pub fn outline(&self) -> Outline {
        todo!()
    }
    pub fn rows(&self) -> impl Iterator<Item = Row> {
        [].into_iter()
    }
    /// The same rows, for a picture that is sent a part at a time.
    pub fn into_rows(self) -> Rows {
        todo!()
    }
}

pub struct Rows {}

impl Iterator for Rows {
    type Item = Row;
    fn next(&mut self) -> Option<Row> {
        todo!()
    }
}
