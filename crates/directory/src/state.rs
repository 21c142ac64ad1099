//! The replicated state machine.

use zonedb_model::codec::{self, Malformed};
use zonedb_model::map::{Delta, Map};

#[derive(Clone, Debug)]
pub struct Directory {
    map: Map,
}

impl Directory {
    pub fn new(founding: Map) -> Self {
        Self { map: founding }
    }

    pub fn restore(snapshot: &[u8]) -> Result<Self, Malformed> {
        codec::decode(snapshot).map(Self::new)
    }

    pub fn snapshot(&self) -> Vec<u8> {
        codec::encode(&self.map)
    }

    pub fn map(&self) -> &Map {
        &self.map
    }

    /// Applies a committed command, and returns the delta to pass on. A command that was planned on another
    /// version of the map, by a writer since deposed, does nothing on every replica alike.
    pub fn apply(&mut self, command: &[u8]) -> Option<Delta> {
        codec::decode(command).ok().filter(|delta| self.map.apply(delta))
    }
}
