//! What an operator can ask of a running cluster: its state, a new game, many rows, an empty node, a shard's log.
//!
//! An [`Operator`] talks to nodes directly, with the admin token. Whatever it sends may safely be sent again, so it
//! rides out failovers. Only what changes the map needs the directory.

mod awaited_rooms;
mod clocks;
mod cut;
mod cut_messages;
mod error;
mod finalize;
mod functions;
mod handovers;
mod hub;
mod job_cuts;
mod job_file;
mod keys;
mod load;
mod load_contents;
mod load_job;
mod load_rooms;
mod lookup;
mod migrations;
mod moving;
mod orders;
mod registry;
mod shared;
mod shared_changes;
mod staging;
mod status;
mod tail;
mod troubles;
mod writers;

pub use awaited_rooms::RoomSearch;
pub use clocks::Acceptance;
pub use cut::{Cut, shard_name};
pub use cut_messages::MessagesUnderWay;
pub use error::{Error, Result};
pub use functions::{FunctionSums, Functions};
pub use job_file::JobFile;
pub use load_job::{CheckedLoad, FileRow, ParsedRow};
pub use moving::past_jobs;
pub use orders::as_stored;
pub use shared::{FileTimers, Shared};
pub use shared_changes::{Discards, Loss};
pub use staging::ShardImage;
pub use status::Status;
pub use tail::{Tail, TailFrom, Tailed};
pub use troubles::Check;

use hub::Hub;
use std::time::Duration;
use zonedb_net::Config;

/// How long the cluster may make no progress on something before that is an error.
const PATIENCE: Duration = Duration::from_secs(30);
/// The wait between two looks at something that is not ready.
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// Cheap to clone. Its connections close with the last clone.
#[derive(Clone)]
pub struct Operator {
    config: Config,
    hub: Hub,
}

impl Operator {
    /// It needs a tokio runtime. Nothing is dialled until it is needed.
    pub fn new(seeds: Vec<String>, admin_token: &str) -> Self {
        Self::with_config(Config::operator(seeds, admin_token))
    }

    pub fn with_config(config: Config) -> Self {
        Self::from((config, None))
    }
}

/// With a map, which may be old, it needs none of its seeds.
impl From<(Config, Option<zonedb_format::map::Map>)> for Operator {
    fn from((config, map): (Config, Option<zonedb_format::map::Map>)) -> Self {
        Self { hub: Hub::start_knowing(config.clone(), None, map), config }
    }
}
