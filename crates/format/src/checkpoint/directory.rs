//! The directory's whole state. The bytes are a marker, the number of the layout, and the fields of [`Checkpoint`] in order.

use crate::backup::{LogEnds, TimelineStart};
use crate::command::Command;
use crate::map::Map;
use crate::migrations;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use zonedb_model::codec::{self, Malformed};

/// Layout 1 has no number, and begins with a map, and so with a varint. These bytes are too long for one.
const MARKER: [u8; 10] = [0xff; 10];
const LAYOUT: u8 = 2;

#[derive(Debug, Serialize, Deserialize)]
pub struct Checkpoint<'a> {
    pub map: Cow<'a, Map>,
    pub commands: Cow<'a, [Command]>,
    /// The starts of the logical clock.
    pub starts: Cow<'a, [TimelineStart]>,
    /// The ends of the logs at those starts.
    pub log_ends: Cow<'a, LogEnds>,
}

impl Checkpoint<'_> {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(MARKER, LAYOUT, self))
    }

    /// Reads a checkpoint of this release or of an earlier one.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        match bytes.strip_prefix(&MARKER) {
            None => migrations::directory::read_layout_1(bytes),
            Some([LAYOUT, fields @ ..]) => codec::decode(fields),
            Some(_) => Err(Malformed),
        }
    }
}
