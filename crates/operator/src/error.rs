//! What can go wrong, in sentences that say what to do.

use crate::Loss;
use zonedb_model::{HistoryId, Key, Position, ShardId};
use zonedb_net::Refusal;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("no node answered at {0}: check that the cluster is running, and that --join names its nodes")]
    Unreachable(String),
    #[error("the nodes at {0} belong to no cluster yet: found one with `zonedb found`")]
    NotFounded(String),
    /// No node has a map, and this is what one of them says of the cluster that it has been part of.
    #[error("{0}")]
    MapLost(String),
    #[error("the directory has no writer: start a majority of its nodes, which `zonedb status` lists")]
    DirectoryDown,
    /// An order was sent to a node that did not answer.
    #[error(
        "{0}. A node did not answer, so the change may still take effect: `zonedb commands` will list it if it does"
    )]
    InDoubt(Box<Error>),
    #[error("gave up waiting: {0}")]
    TimedOut(String),
    #[error("shard {shard} no longer keeps what follows position {after}: start from a picture instead")]
    Trimmed { shard: ShardId, after: Position },
    #[error("shard {shard} has lost transactions that were already read: start again from a picture")]
    Diverged { shard: ShardId },
    /// Counting from 1. The rows before it may have been loaded.
    #[error("row {number} cannot be loaded: {why}")]
    BadRow { number: u64, why: String },
    /// A shard will reject these rows again, for as long as the reason holds.
    #[error("shard {shard} rejects a row: {why}")]
    RowsRejected { shard: ShardId, why: String },
    #[error(
        "this world has had a job named `{0}` with other rows. If that job is unfinished, put its file back as it was and \
         run it again with the same flags. If a publish has changed its table and that does not help, load just the rows that \
         `zonedb export` lacks. To load these rows as well, give them another name with --job"
    )]
    JobHasOtherRows(String),
    #[error(
        "the rows name the key {key} of cluster {cluster}, which this world has minted too, or is given by a third. It may \
         stand for another row here. Leave such keys out, or use a world that does not have them. A new \
         world mints none if its game is published with --for-load. If you are sure that they \
         mean the same rows, delete the cluster's name from the file"
    )]
    KeyOfTwoWorlds { key: Key, cluster: HistoryId },
    /// The operator has not named these losses.
    #[error(
        "nothing was changed, because the file lacks much of what these hold:{}\nIf that is meant, give \
         `zonedb share` --discard {}",
        String::from_iter(.0.iter().map(|loss| format!("\n  {loss}"))),
        Vec::from_iter(.0.iter().map(|loss| loss.name.as_str())).join(",")
    )]
    WouldDiscard(Vec<Loss>),
    /// The cluster said no.
    #[error("{0}")]
    Failed(String),
}
