//! All that is kept of a run, so that it can be checked now or later.

use crate::Transcript;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::feed::Outline;
use zonedb_format::log::Batch;
use zonedb_model::schema::{Game, Schema};
use zonedb_model::{Grid, Moment, Position, Row, ShardId, Stamp, Timestamp, codec};

const JOINED_AT_ONCE: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub setting: Setting,
    /// Each must reach at least as far as any client saw. Whatever rests on a shard that is not here
    /// is counted as skipped.
    pub logs: Vec<ShardLog>,
    pub clients: Vec<Transcript>,
}

impl Record {
    pub fn save(&self, path: &Path) -> io::Result<()> {
        std::fs::write(path, codec::encode(self))
    }

    pub fn load(path: &Path) -> io::Result<Self> {
        codec::decode(&std::fs::read(path)?).map_err(io::Error::other)
    }
}

/// What the checker cannot learn from logs and transcripts. All of a record's `Moment`s are on one clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setting {
    pub grid: Grid,
    /// The game as first published. Transcripts tell of later ones.
    pub schema: Schema,
    /// The later games by version, if they have migrations. A client's schema does not tell of those.
    pub games: BTreeMap<u64, Arc<Game>>,
    pub rules: Rules,
    pub retention: Duration,
    /// The wall clock at `Moment(0)`.
    pub epoch: Timestamp,
    /// How far any server's wall clock may be from that.
    pub clock_error: Duration,
    /// For L1. What was committed before this moment must have landed by the end of the logs, and have
    /// reached every client that is not away by the end of its transcript. `None` if faults never ended.
    pub due: Option<Moment>,
    /// For C8 and L3.
    pub outages: Vec<Outage>,
    /// For L3. The outages of the shared shard that began with a restart of all nodes, so that none has a copy of its tables.
    pub outages_without_copies: Vec<Outage>,
    /// The calls that read a shared table in every run. They touch the shared shard in those outages.
    pub shared_readers: Vec<String>,
    /// For L2 and L3. The longest that a well client may wait for an answer or a change that touches no
    /// outage. `None` if other faults, or the load, could excuse any wait.
    pub patience: Option<Duration>,
    /// For S4 and S6, in a run in which gateways or edges may have been overloaded: how far behind a connected client must
    /// be before it may be reset. `None` in a calm run.
    pub late_after: Option<Duration>,
    /// Its shards must also have made more changes since than this, which is what fits in a frame.
    pub changes_a_frame: usize,
    /// For L2. The highest peak of any server, and what it may be.
    pub memory_peak_and_limit_bytes: Option<(u64, u64)>,
    /// For a run that is checked in parts: the shards whose logs this part audits. Each shard must be
    /// audited by exactly one part. `None` is all that are here.
    pub audited: Option<Vec<ShardId>>,
    /// The shards that this part was to audit, but whose logs could not be recorded whole. Nobody audits them.
    pub with_gaps: Vec<ShardId>,
    /// For C4, in a run whose owners are too large for one transaction: an owner of more rows than this moves alone.
    pub carried_rows: Option<usize>,
}

impl Setting {
    /// The zones, and the shared shard if the game has shared tables.
    pub fn shard_count(&self) -> usize {
        self.grid.zone_count() + usize::from(!self.schema.shared_tables().is_empty())
    }

    /// The shard that is asked about a row when nobody knows where it is.
    pub(crate) fn home(&self, row: zonedb_model::RowId) -> ShardId {
        if self.schema.is_shared(row.table()) { self.grid.shared_shard() } else { self.grid.home(row.key()) }
    }

    /// With no outages, nothing due, and clocks that agree within 100 ms.
    pub fn new(grid: Grid, schema: Schema, rules: Rules, retention: Duration, epoch: Timestamp) -> Self {
        Self {
            grid,
            schema,
            games: BTreeMap::new(),
            rules,
            retention,
            epoch,
            clock_error: Duration::from_millis(100),
            due: None,
            outages: Vec::new(),
            outages_without_copies: Vec::new(),
            shared_readers: Vec::new(),
            patience: None,
            late_after: None,
            changes_a_frame: 4096,
            memory_peak_and_limit_bytes: None,
            audited: None,
            with_gaps: Vec::new(),
            carried_rows: None,
        }
    }

    pub(crate) fn wall(&self, moment: Moment) -> Timestamp {
        Timestamp(self.epoch.0 + moment.0)
    }

    /// A transaction of this time or earlier was made before the moment, however its writer's clock was off.
    pub(crate) fn surely_before(&self, moment: Moment) -> Timestamp {
        Timestamp(self.wall(moment).0.saturating_sub(self.clock_error.as_micros() as u64))
    }
}

/// The game that the logs are held against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rules {
    Driftmere,
    /// Only what holds for every game is checked.
    Any,
}

/// A time in which a shard, or with `None` the directory, certainly had no majority that could sync.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub shard: Option<ShardId>,
    pub from: Moment,
    pub until: Moment,
}

/// One shard's committed transactions, with their stories.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardLog {
    pub shard: ShardId,
    /// The default is the empty shard at position 0. Take it while no row messages are under way.
    pub start: FeedSnapshot,
    /// Without gaps. A position may come again, from another replica or after a restart, and must then be the same.
    pub batches: Vec<Batch>,
    /// Feed snapshots that replicas gave later. Each must be what the batches lead to.
    pub later: Vec<FeedSnapshot>,
    /// The last position of each batch, and when it was committed by the record's own clock. A run in which servers'
    /// clocks are wrong fills this in, since the times in the log are then no guide to a transaction's age.
    pub commit_times: Vec<(Position, Moment)>,
}

impl ShardLog {
    /// Adds a batch. Small ones are joined, since one of a single transaction weighs more than its content.
    pub fn push(&mut self, batch: Batch) {
        self.batches.push(batch);
        let Some(first) = self.batches.len().checked_sub(JOINED_AT_ONCE) else { return };
        let recent = &self.batches[first..];
        let is_small = (recent[0].count as usize) < JOINED_AT_ONCE;
        if is_small && recent.windows(2).all(|pair| pair[0].last().next() == pair[1].first) {
            let join =
                |part: fn(&Batch) -> &[u8]| recent.iter().map(part).collect::<Vec<_>>().concat().into();
            let joined = Batch {
                first: recent[0].first,
                count: recent.iter().map(|batch| batch.count).sum(),
                stamp: recent[JOINED_AT_ONCE - 1].stamp,
                txns: join(|batch| &batch.txns),
                stories: join(|batch| &batch.stories),
                ..Batch::default()
            };
            self.batches.splice(first.., [joined]);
        }
    }

    /// Drops the transactions that are stamped after `cut`. Whatever a transaction takes from another shard was sent at an
    /// earlier stamp. So logs that all reach one stamp, and are ended there, hold the sending of all that they take.
    pub fn end_at(&mut self, cut: Stamp) {
        let whole = self.batches.partition_point(|batch| batch.stamp <= cut);
        let Some(last) = self.batches.drain(whole..).next() else { return };
        let (mut kept, mut txns, mut stories) =
            (Batch { first: last.first, ..Batch::default() }, vec![], vec![]);
        for pair in last.txns().zip(last.stories()) {
            let (Ok(txn), Ok(story)) = pair else {
                // The audit reports a malformed batch.
                return self.batches.push(last.clone());
            };
            if txn.stamp > cut {
                break;
            }
            (kept.count, kept.stamp) = (kept.count + 1, txn.stamp);
            codec::append(&txn, &mut txns);
            codec::append(&story, &mut stories);
        }
        if kept.count > 0 {
            self.batches.push(Batch { txns: txns.into(), stories: stories.into(), ..kept });
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedSnapshot {
    pub rows: Vec<Row>,
    pub outline: Outline,
}
