//! The kinds of process in a run.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trade {
    Node,
    Gateway,
    Edge,
    Bots,
    /// The process that records the logs and applies the events.
    Recorder,
}

impl Trade {
    pub fn is_server(self) -> bool {
        matches!(self, Self::Node | Self::Gateway | Self::Edge)
    }

    /// For a server it is also the verb of `zonedb` that runs it.
    pub fn name(self) -> &'static str {
        ["node", "gateway", "edge", "bots", "recorder"][self as usize]
    }
}
