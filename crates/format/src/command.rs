//! The record of what operators have done to a cluster, which the directory keeps.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_model::{HistoryId, Timestamp};

/// One publish, or one other command that changed the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Command {
    /// A command that is sent again with the same id is recorded once.
    pub id: u64,
    /// The version of the map that recorded it.
    pub map_version: u64,
    /// When it was recorded, by the clock of the directory's writer.
    pub time: Timestamp,
    /// The verb, such as `publish`.
    pub name: String,
    /// What it did, in words.
    pub details: String,
}

impl Command {
    /// The directory forgets older commands than the last so many. A backup keeps them all.
    pub const KEPT: usize = 4096;
    /// Longer texts are cut to this many bytes.
    const TEXT_BYTES_MAX: usize = 500;

    /// A command whose time and map version the directory has yet to fill in.
    pub fn new(id: u64, name: &str, details: &str) -> Self {
        let cut = |text: &str| text[..text.floor_char_boundary(Self::TEXT_BYTES_MAX)].to_owned();
        Self { id, map_version: 0, time: Timestamp::default(), name: cut(name), details: cut(details) }
    }

    /// The name of the commands by which backup agents say what their locations hold.
    pub const BACKUP: &str = "backup";
    /// The name of the command by which an operator says whose the keys from before release 0.4 are.
    pub const ISSUERS: &str = "issuers";
    /// The name of the command by which a load says that its rows come from a world that awaited that word.
    pub const ISSUERS_AWAITED: &str = "issuers-awaited";

    /// Whether the directory forgets `earlier` when it records this. An agent's notes would otherwise displace all else.
    pub fn supersedes(&self, earlier: &Self) -> bool {
        let subject = |command| AgentNote::of(command).map(|note| (note.location, note.is_beside_another));
        subject(self).is_some_and(|own| subject(earlier) == Some(own))
    }

    /// The cluster from which a world with these commands was restored, if they say. A restore's details begin with it.
    pub fn restored_from(commands: &[Self]) -> Option<HistoryId> {
        let details = commands.iter().find(|it| it.name == "restore")?.details.strip_prefix("cluster ")?;
        details.split(' ').next()?.parse().ok().map(HistoryId)
    }
}

/// A [`Command::BACKUP`] by which the agents of several locations meet, so that one is missed even after all nodes restart.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AgentNote<'a> {
    pub location: &'a str,
    /// While it runs, a node hears from it within this time.
    pub heard_within: Duration,
    /// It has gone on after another location's agent spoke, so that one has not replaced it. Otherwise it has just started.
    pub is_beside_another: bool,
}

impl<'a> AgentNote<'a> {
    /// Agents that run beside each other say so again at this interval.
    pub const RENEWED_EVERY: Duration = Duration::from_secs(3600);
    /// A longer location is cut, so that it fits a command.
    const LOCATION_BYTES_MAX: usize = 400;

    pub fn command(&self) -> Command {
        let verb = if self.is_beside_another { "continues" } else { "starts" };
        let (millis, location) = (self.heard_within.as_millis(), Self::cut(self.location));
        Command::new(0, Command::BACKUP, &format!("agent {verb} within {millis} ms for {location}"))
    }

    /// The note that a command is, if it is one.
    pub fn of(command: &'a Command) -> Option<Self> {
        let details = command.details.strip_prefix("agent ").filter(|_| command.name == Command::BACKUP)?;
        let (verb, rest) = details.split_once(" within ")?;
        let (millis, location) = rest.split_once(" ms for ")?;
        let heard_within = Duration::from_millis(millis.parse().ok()?);
        Some(Self { location, heard_within, is_beside_another: verb == "continues" })
    }

    pub fn is_for(&self, location: &str) -> bool {
        Self::cut(self.location) == Self::cut(location)
    }

    fn cut(location: &str) -> &str {
        &location[..location.floor_char_boundary(Self::LOCATION_BYTES_MAX)]
    }
}
