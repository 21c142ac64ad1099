//! A shard's whole state, as it is stored in a node's folder or a backup, and sent to a replica that is behind.
//!
//! The bytes are a marker, the number of the layout, and the fields of [`Checkpoint`] in order.

use crate::migrations;
use crate::shard::mail::Ack;
use crate::shard::system_state::SystemState;
use serde::{Deserialize, Serialize};
use zonedb_model::codec::{self, Malformed};
use zonedb_model::{Cells, CowMap, FastMap, Frontier, Grid, Position, RowId, ShardId, Stamp};

/// Layout 1 has no number, and begins with the shard's id. No id is encoded as these bytes.
const MARKER: [u8; 3] = [0xff; 3];
const LAYOUT: u8 = 3;

/// A shard's replicated state at a committed position.
#[derive(Debug, Serialize, Deserialize)]
pub struct Checkpoint<S = SystemState> {
    pub id: ShardId,
    pub grid: Grid,
    pub position: Position,
    pub stamp: Stamp,
    pub rows: CowMap<RowId, Cells>,
    pub dependencies: Frontier,
    /// The last envelope that the shard has taken from each source.
    pub inbox: FastMap<ShardId, Ack>,
    pub system_state: S,
}

impl Checkpoint {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(MARKER, LAYOUT, self))
    }

    /// Reads a checkpoint of this release or of an earlier one.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        match bytes.strip_prefix(&MARKER) {
            None => migrations::shard::read_layout_1(bytes),
            Some([2, fields @ ..]) => migrations::shard::read_layout_2(fields),
            Some([LAYOUT, fields @ ..]) => codec::decode(fields),
            Some(_) => Err(Malformed),
        }
    }
}

#[test]
fn the_marker_is_no_shards_id() {
    assert_eq!(codec::take::<ShardId>(&mut &[&MARKER[..], &[LAYOUT]].concat()[..]), Err(Malformed));
}
