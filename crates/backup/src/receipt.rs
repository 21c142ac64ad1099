//! What a world remembers of its backups, so that a store which has lost everything does not pass for a new one.

use std::time::Duration;
use zonedb_format::command::{AgentNote, Command};
use zonedb_model::{TimelineId, Timestamp};

/// Says that a location has held a moment of a timeline. The directory keeps it in its record of commands.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Receipt {
    /// The timeline that was stored.
    pub timeline: TimelineId,
    /// Its oldest moment when the receipt was made.
    pub moment: Timestamp,
    /// Its retention then, in whole seconds.
    pub keep: Duration,
}

impl Receipt {
    /// The command that records it. A command's details are short, so they have only a checksum of the location.
    pub fn command(&self, location: &str) -> Command {
        Command::new(
            0,
            Command::BACKUP,
            &format!(
                "{}{} from {} for {}",
                prefix(location),
                self.timeline,
                self.moment.0,
                self.keep.as_secs()
            ),
        )
    }

    /// The receipts for this location among the commands.
    pub fn all_in(commands: &[Command], location: &str) -> Vec<Self> {
        let prefix = prefix(location);
        let read = |command: &Command| {
            let (timeline, rest) = command.details.strip_prefix(&prefix)?.split_once(" from ")?;
            let (moment, keep) = rest.split_once(" for ")?;
            Some(Self {
                timeline: TimelineId(timeline.parse().ok()?),
                moment: Timestamp(moment.parse().ok()?),
                keep: Duration::from_secs(keep.parse().ok()?),
            })
        };
        commands.iter().filter(|it| Self::is_one(it)).filter_map(read).collect()
    }

    /// Whether the agent of another location than this has recorded the command. `name` is how its agents report it.
    pub fn is_from_elsewhere(command: &Command, location: &str, name: &str) -> bool {
        let is_own = command.details.starts_with(&prefix(location))
            || AgentNote::of(command).is_some_and(|note| note.is_for(name));
        Self::is_one(command) && !is_own
    }

    /// Whether an agent has recorded this, and not an operator.
    pub fn is_one(command: &Command) -> bool {
        command.name == Command::BACKUP
    }
}

fn prefix(location: &str) -> String {
    format!("location {:08x} has timeline ", crc32fast::hash(location.as_bytes()))
}
