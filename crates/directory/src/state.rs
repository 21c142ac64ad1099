//! The replicated state machine.

use zonedb_model::codec::{self, Malformed};
use zonedb_model::command::Command;
use zonedb_model::map::{Delta, Edit, Map};

/// Older commands are forgotten. A backup keeps them all.
const COMMANDS_KEPT: usize = 4096;

#[derive(Clone, Debug)]
pub struct Directory {
    map: Map,
    /// Oldest first.
    commands: Vec<Command>,
}

impl Directory {
    pub fn new(founding: Map) -> Self {
        Self { map: founding, commands: Vec::new() }
    }

    pub fn restore(mut snapshot: &[u8]) -> Result<Self, Malformed> {
        let map = codec::take(&mut snapshot)?;
        Ok(Self { map, commands: codec::each(snapshot).collect::<Result<_, _>>()? })
    }

    pub fn snapshot(&self) -> Vec<u8> {
        let mut snapshot = codec::encode(&self.map);
        self.commands.iter().for_each(|command| codec::append(command, &mut snapshot));
        snapshot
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
