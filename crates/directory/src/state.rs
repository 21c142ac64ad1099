//! The replicated state machine.

use std::borrow::Cow;
use zonedb_format::backup::{LogEnds, TimelineStart};
use zonedb_format::checkpoint::directory::Checkpoint;
use zonedb_format::command::Command;
use zonedb_format::map::{Delta, Edit, Map};
use zonedb_model::codec::{self, Malformed};
use zonedb_model::{Stamp, TimelineId};

/// Older starts of the logical clock are forgotten.
const STARTS_KEPT: usize = 256;
/// A world of many shards keeps fewer starts, so that the ends of its logs are no more than this.
const LOG_ENDS_KEPT: usize = 1024 * STARTS_KEPT;

#[derive(Clone, Debug)]
pub struct Directory {
    map: Map,
    /// Oldest first.
    commands: Vec<Command>,
    /// Oldest first. They are no part of the map, and do not change its version.
    starts: Vec<TimelineStart>,
    log_ends: LogEnds,
}

impl Directory {
    pub fn new(founding: Map) -> Self {
        Self { map: founding, commands: Vec::new(), starts: Vec::new(), log_ends: LogEnds::new() }
    }

    pub fn restore(snapshot: &[u8]) -> Result<Self, Malformed> {
        let Checkpoint { map, commands, starts, log_ends } = Checkpoint::decode(snapshot)?;
        let (map, commands, starts, log_ends) =
            (map.into_owned(), commands.into_owned(), starts.into_owned(), log_ends.into_owned());
        Ok(Self { map, commands, starts, log_ends })
    }

    pub fn snapshot(&self) -> Vec<u8> {
        Checkpoint {
            map: Cow::Borrowed(&self.map),
            commands: Cow::Borrowed(&self.commands),
            starts: Cow::Borrowed(&self.starts),
            log_ends: Cow::Borrowed(&self.log_ends),
        }
        .encode()
    }

    /// The recent starts of the logical clock, oldest first. Each is the parent of the next.
    pub fn starts(&self) -> &[TimelineStart] {
        &self.starts
    }

    /// Those of [`Directory::starts`].
    pub fn log_ends(&self) -> &LogEnds {
        &self.log_ends
    }

    /// Applies a committed start of the logical clock.
    pub fn begin_timeline(&mut self, id: TimelineId, floor: Stamp, ends: Vec<Stamp>) {
        let parent = self.starts.last().map_or(TimelineId::NONE, |last| last.id);
        self.starts.push(TimelineStart { id, parent, floor });
        let kept = STARTS_KEPT.min(LOG_ENDS_KEPT / ends.len().max(1));
        self.log_ends.extend((!ends.is_empty()).then_some((id, ends)));
        for forgotten in self.starts.drain(..self.starts.len().saturating_sub(kept)) {
            self.log_ends.remove(&forgotten.id);
        }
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
                self.commands.retain(|earlier| !command.supersedes(earlier));
                self.commands.push(command.clone());
            }
        }
        self.commands.drain(..self.commands.len().saturating_sub(Command::KEPT));
        Some(delta)
    }
}
