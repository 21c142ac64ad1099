//! The record of what operators have done to a cluster, which the directory keeps.

use serde::{Deserialize, Serialize};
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

    /// The cluster from which a world with these commands was restored, if they say. A restore's details begin with it.
    pub fn restored_from(commands: &[Self]) -> Option<HistoryId> {
        let details = commands.iter().find(|it| it.name == "restore")?.details.strip_prefix("cluster ")?;
        details.split(' ').next()?.parse().ok().map(HistoryId)
    }
}
