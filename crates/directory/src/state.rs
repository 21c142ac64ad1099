//! The replicated state machine.

use zonedb_model::backup::Mark;
use zonedb_model::codec::{self, Malformed};
use zonedb_model::command::Command;
use zonedb_model::map::{Delta, Edit, Map};

/// Older commands are forgotten. A backup keeps them all.
const COMMANDS_KEPT: usize = 4096;
/// The marks of so many backups are kept. The one that has gone longest without being raised is forgotten first.
const MARKS_KEPT: usize = 256;

#[derive(Clone, Debug)]
pub struct Directory {
    map: Map,
    /// Oldest first.
    commands: Vec<Command>,
    /// One for each series, in the order in which they were raised. They are no part of the map, and do not change its version.
    marks: Vec<Mark>,
}

/// In a snapshot, this ends the commands if marks follow. A recorded command has a map version.
fn separator() -> Command {
    Command::new(0, "", "")
}

impl Directory {
    pub fn new(founding: Map) -> Self {
        Self { map: founding, commands: Vec::new(), marks: Vec::new() }
    }

    pub fn restore(mut snapshot: &[u8]) -> Result<Self, Malformed> {
        let mut directory = Self::new(codec::take(&mut snapshot)?);
        while !snapshot.is_empty() {
            let command = codec::take(&mut snapshot)?;
            if command == separator() {
                directory.marks = codec::decode(snapshot)?;
                break;
            }
            directory.commands.push(command);
        }
        Ok(directory)
    }

    pub fn snapshot(&self) -> Vec<u8> {
        let mut snapshot = codec::encode(&self.map);
        self.commands.iter().for_each(|command| codec::append(command, &mut snapshot));
        if !self.marks.is_empty() {
            codec::append(&(separator(), &self.marks), &mut snapshot);
        }
        snapshot
    }

    /// The highest mark of each recent backup.
    pub fn marks(&self) -> &[Mark] {
        &self.marks
    }

    /// Applies a committed mark. It never lowers one, since orders may come late or from two agents.
    pub fn raise(&mut self, mark: Mark) {
        let earlier = self.marks.extract_if(.., |it| it.series == mark.series);
        let number = earlier.map(|it| it.number).fold(mark.number, u64::max);
        self.marks.push(Mark { number, ..mark });
        self.marks.drain(..self.marks.len().saturating_sub(MARKS_KEPT));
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
