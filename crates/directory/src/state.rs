//! The replicated state machine.

use zonedb_format::backup::TimelineStart;
use zonedb_format::checkpoint;
use zonedb_format::command::Command;
use zonedb_format::map::{Delta, Edit, Map};
use zonedb_model::codec::{self, Malformed};
use zonedb_model::{Stamp, TimelineId};

/// Older commands are forgotten. A backup keeps them all.
const COMMANDS_KEPT: usize = 4096;
/// Older starts of the logical clock are forgotten.
const STARTS_KEPT: usize = 256;

#[derive(Clone, Debug)]
pub struct Directory {
    map: Map,
    /// Oldest first.
    commands: Vec<Command>,
    /// Oldest first. They are no part of the map, and do not change its version.
    starts: Vec<TimelineStart>,
}

impl Directory {
    pub fn new(founding: Map) -> Self {
        Self { map: founding, commands: Vec::new(), starts: Vec::new() }
    }

    pub fn restore(snapshot: &[u8]) -> Result<Self, Malformed> {
        let (map, commands, starts) = checkpoint::directory::decode(snapshot)?;
        Ok(Self { map, commands, starts })
    }

    pub fn snapshot(&self) -> Vec<u8> {
        checkpoint::directory::encode(&self.map, &self.commands, &self.starts)
    }

    /// The recent starts of the logical clock, oldest first. Each is the parent of the next.
    pub fn starts(&self) -> &[TimelineStart] {
        &self.starts
    }

    /// Applies a committed start of the logical clock.
    pub fn begin_timeline(&mut self, id: TimelineId, floor: Stamp) {
        let parent = self.starts.last().map_or(TimelineId::NONE, |last| last.id);
        self.starts.push(TimelineStart { id, parent, floor });
        self.starts.drain(..self.starts.len().saturating_sub(STARTS_KEPT));
    }

    /// The recent publishes and other commands, oldest first.
    pub fn commands(&self) -> &[Command] {
        &self.commands
    }

    pub fn map(&self) -> &Map {
        &self.map
    }

    /// Applies a committed command, and returns the delta to pass on. A command that was planned on another
    /// version of the map, by a writer since deposed, does nothing on every replica alike.
    pub fn apply(&mut self, command: &[u8]) -> Option<Delta> {
        let delta: Delta = codec::decode(command).ok().filter(|delta| self.map.apply(delta))?;
        for edit in &delta.edits {
            if let Edit::Command(command) = edit
                && self.commands.iter().all(|known| known.id != command.id)
            {
                self.commands.push(command.clone());
            }
        }
        self.commands.drain(..self.commands.len().saturating_sub(COMMANDS_KEPT));
        Some(delta)
    }
}
