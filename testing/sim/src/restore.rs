//! Restores moments from a run's backup, and runs each restored world on another cluster, under new faults.
//!
//! A restored shard keeps its positions. So the old logs up to the cut, followed by the new world's logs, must be one
//! history that keeps every promise. A cut in which the two ends of a queue disagree shows there as a row or a message
//! that never lands, or that lands twice.

use crate::agenda::Host;
use crate::dice::Dice;
use crate::disk::Harm;
use crate::faults::Kind;
use crate::network::{node_id, node_index};
use crate::nodes::member;
use crate::operator::Operator;
use crate::scenario::Scenario;
use crate::sim::{EPOCH, Sim, trace};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_backup::{Location, MemoryStore, Restored, Target, Verified};
use zonedb_checker::ShardLog;
use zonedb_format::backup::{BackupOrder, BackupResponse, Piece, StagedPiece};
use zonedb_format::log::{Cause, Receipt};
use zonedb_format::map::{Map, World};
use zonedb_format::operator::{Order, Response};
use zonedb_format::{Message, Peer};
use zonedb_model::{HistoryId, Position, Seq, ShardId, Timestamp, rare};

pub const RESTORER: Peer = Peer::Operator(4);
/// How many moments of a backup are held against the logs, and how many of those are then run.
const MOMENTS_CHECKED: usize = 20;
const MOMENTS_RUN: usize = 2;
/// A moment's two surveys end within this time.
const SURVEYS_WITHIN: Duration = Duration::from_millis(2_002);
const PIECE_BYTES: usize = 4_000;

/// The replicas that the new nodes have yet to store, by ticket: the node, the next piece and the whole.
#[derive(Default)]
pub struct Staging {
    transfers: BTreeMap<u64, (usize, StagedPiece, Bytes)>,
    /// Those of the real restore, while the transfers are those of one that is about to be killed.
    next: BTreeMap<u64, (usize, StagedPiece, Bytes)>,
}

impl Sim {
    /// Verifies the backup, checks the cuts of some moments, and returns a run that continues from some of those.
    pub fn restore_backup(&mut self, logs: &[ShardLog]) -> Result<Vec<Sim>, String> {
        let store = std::mem::take(&mut self.backup.store);
        let backup = Location::open(&store, None).map_err(|why| why.to_string())?;
        let Verified { moments, warnings, .. } =
            backup.verify().map_err(|why| format!("the backup is unsound (B1): {why}"))?;
        let newest = moments.iter().max().ok_or("the backup has no moment (B1)")?;
        let newest = backup.restore(Target::At(*newest)).map_err(|why| format!("{why} (B1)"))?;
        let cores = self.nodes.iter().filter_map(|node| node.core.as_ref());
        let replicas = Vec::from_iter(cores.flat_map(|core| core.survey().replicas));
        let committed = |shard| replicas.iter().filter(|it| it.shard == shard).map(|it| it.committed).max();
        self.backup
            .check_history(&backup, logs, &newest, committed)
            .map_err(|why| format!("the history is unsound (HI3): {why}"))?;
        for store in std::mem::take(&mut self.backup.partial_stores) {
            self.check_partial(&store, logs, committed)
                .map_err(|why| format!("a partial moment is unsound (B2): {why}"))?;
        }
        let mut runs = Vec::new();
        for _ in 0..MOMENTS_CHECKED {
            let time = self.dice.pick(&moments);
            let mut restored = backup.restore(Target::At(time)).map_err(|why| format!("{why} (B1)"))?;
            backup.skip_used_keys(&mut restored).map_err(|why| why.to_string())?;
            let previous = moments.iter().copied().filter(|it| *it < time).max().unwrap_or_default();
            self.check_moment(&restored, previous, time, logs)
                .map_err(|why| format!("restored to {time:?}, {why} (B2)"))?;
            check_messages(&restored, logs).map_err(|why| format!("restored to {time:?}, {why} (B1)"))?;
            // No shard loses a transaction here, so nothing may have needed mending.
            if let Some(warning) = warnings.iter().chain(&restored.warnings).next() {
                return Err(format!("the backup is unsound (B1): {warning}"));
            }
            if runs.len() < MOMENTS_RUN && restored.game_version > 0 {
                runs.push(self.continue_from(restored, logs));
            }
        }
        Ok(runs)
    }

    /// The store's partial moment can be restored, and the history reaches it. Each shard that had a writer has all that it owes.
    fn check_partial(
        &self,
        store: &MemoryStore,
        logs: &[ShardLog],
        committed: impl Fn(ShardId) -> Option<Position>,
    ) -> Result<(), String> {
        let backup = Location::open(store, None).map_err(|why| why.to_string())?;
        let mut restored = backup.restore(Target::Mended).map_err(|why| why.to_string())?;
        // An upload of an agent that was killed may have landed after a later moment.
        if restored.stopped.is_empty() {
            return Ok(());
        }
        rare!("backup: a partial moment was restored");
        let running = restored.shards.iter().zip(logs).filter(|(it, _)| !restored.stopped.contains(&it.id()));
        for (shard, log) in running {
            let owed = log
                .commit_times
                .iter()
                .filter(|(_, at)| Timestamp(EPOCH.0 + at.0) + SURVEYS_WITHIN < restored.time);
            if let Some(position) = owed.map(|(position, _)| *position).find(|it| *it > shard.position()) {
                return Err(format!("the cut of {:?} lacks {}@{position}", restored.time, shard.id()));
            }
        }
        if backup.restore(Target::Latest).is_ok() {
            check_messages(&restored, logs)?;
        } else {
            // Mending moves a stopped shard past the positions that the backup lacks.
            restored.shards.retain(|it| !restored.stopped.contains(&it.id()));
        }
        // The history begins at the first whole moment.
        backup.newest().map_or(Ok(()), |_| self.backup.check_history(&backup, logs, &restored, committed))
    }

    /// The cut has all that was committed before the `previous` moment, and before its own first survey began.
    /// It has nothing that was made after its time.
    fn check_moment(
        &self,
        restored: &Restored,
        previous: Timestamp,
        time: Timestamp,
        logs: &[ShardLog],
    ) -> Result<(), String> {
        if restored.time != time {
            return Err(format!("the world is as of {:?}", restored.time));
        }
        let began = self.backup.beginning_of(time);
        let is_owed = |at: Timestamp| at < previous.max(began) || at + SURVEYS_WITHIN < time;
        for (shard, log) in restored.shards.iter().zip(logs) {
            let (id, cut) = (shard.id(), shard.position());
            let mut lacking = log.commit_times.iter().filter(|(position, _)| *position > cut);
            if let Some((position, _)) = lacking.find(|(_, at)| is_owed(Timestamp(EPOCH.0 + at.0))) {
                return Err(format!("the cut lacks {id}@{position}"));
            }
            let last =
                log.batches.iter().find(|batch| batch.last() == cut).and_then(|it| it.stories().last());
            if last.and_then(Result::ok).is_some_and(|story| story.time > time + self.scenario.clock_error) {
                return Err(format!("the cut has {id}@{cut}, which came later"));
            }
            let shared = restored.shards.get(restored.world.grid.zone_count());
            if shard.shared_version() > shared.map(|shared| shared.shared_version()).unwrap_or_default() {
                return Err(format!("shard {id} has used later shared tables than the cut's"));
            }
            if shard.game_version() > restored.game_version {
                return Err(format!("shard {id} has used a later game than the cut's"));
            }
        }
        Ok(())
    }

    /// A run on new nodes, to which `restored` is about to be sent. It has no clients.
    fn continue_from(&mut self, restored: Restored, logs: &[ShardLog]) -> Sim {
        let (old, nodes) = (&self.scenario, self.dice.roll(3..=6));
        let needs_clients =
            |kind| matches!(kind, Kind::Client | Kind::Overload | Kind::LargeCalls | Kind::Publish);
        let faults = old.faults.iter().copied().filter(|(kind, _)| !needs_clients(*kind)).collect();
        let scenario = Scenario {
            machines: (0..nodes).collect(),
            founders: nodes,
            replicas: 3,
            has_keeper: false,
            has_backup: false,
            is_restored: true,
            clients: 0,
            stormy_founding: Duration::ZERO,
            stormy_for: Duration::from_secs(3),
            faults,
            edge_faults: Vec::new(),
            ..old.clone()
        };
        let mut sim = Sim::of(scenario, Dice::new(self.dice.bits()), self.tracing);
        (sim.now, sim.began, sim.newest_game) = (self.now, self.now, restored.game_version);
        for (shard, log) in restored.shards.iter().zip(logs) {
            sim.auditor.inherit(log, shard.position());
        }
        let founders = (0..nodes).map(|index| (node_id(index), member(&sim.scenario, index))).collect();
        let world =
            World { history: HistoryId(self.dice.bits() >> 11), replicas: 3, ..restored.world.clone() };
        let mut map = zonedb_directory::found(world, founders).expect("there are machines enough");
        restored.complete_map(&mut map);
        sim.staging.next = transfers(&map, restored);
        // An earlier restore, to another moment, was killed when it had staged half of its replicas.
        let killed = sim.staging.next.iter().step_by(2).map(|(ticket, (node, staged, _))| {
            let (junk, history) = (Bytes::from_static(b"the state at another moment"), HistoryId(1));
            (!ticket, (*node, StagedPiece { history, piece: Piece::of(&junk, 0, 5), ..staged.clone() }, junk))
        });
        sim.staging.transfers = killed.collect();
        sim.operator = Operator::restoring(map);
        sim
    }

    /// Sends each replica's next piece again. Returns false once all are stored.
    pub fn stage(&mut self) -> bool {
        if self.staging.transfers.is_empty() {
            self.staging.transfers = std::mem::take(&mut self.staging.next);
        }
        Vec::from_iter(self.staging.transfers.keys().copied()).into_iter().for_each(|it| self.send_piece(it));
        !self.staging.transfers.is_empty()
    }

    fn send_piece(&mut self, ticket: u64) {
        let (node, staged, _) = &self.staging.transfers[&ticket];
        let message = Message::Order { ticket, order: Order::Backup(BackupOrder::Stage(staged.clone())) };
        self.send((Host::Operator, RESTORER), Peer::Node(node_id(*node)), message);
    }

    pub fn tell_restorer(&mut self, message: Message) {
        let Message::Response { ticket, response } = message else { return };
        let Some((node, staged, image)) = self.staging.transfers.get_mut(&ticket) else { return };
        let bytes = match response {
            Response::Backup(BackupResponse::Staged(bytes)) => bytes,
            Response::Waiting(_) => {
                let (to, order) = (node_id(*node), Order::Backup(BackupOrder::Claim(staged.history)));
                return self.send(
                    (Host::Operator, RESTORER),
                    Peer::Node(to),
                    Message::Order { ticket, order },
                );
            }
            _ => return,
        };
        if bytes < staged.piece.total {
            if bytes > staged.piece.offset {
                staged.piece = Piece::of(image, bytes, PIECE_BYTES);
                self.send_piece(ticket);
            }
            return;
        }
        self.staging.transfers.remove(&ticket);
        if self.staging.transfers.is_empty() && self.staging.next.is_empty() && self.dice.chance(0.75) {
            // It keeps what was staged, unless it also loses its disk, as it does in half of all restores.
            let node = self.dice.roll(0..self.nodes.len());
            trace!(self, "Node({node}) restarts before the restored world is founded");
            self.harmed = Some(self.scenario.machines[node]);
            self.stop_node(node, self.now);
            if self.dice.chance(2.0 / 3.0) {
                self.nodes[node].disk.harm(Harm::Wipe, &mut self.dice);
            }
        }
    }
}

/// Each sender still holds at least as many envelopes as the logs up to the cut show to be messages under way.
fn check_messages(restored: &Restored, logs: &[ShardLog]) -> Result<(), String> {
    let mut queues = BTreeMap::<(ShardId, ShardId), (isize, Seq)>::new();
    for (shard, log) in restored.shards.iter().zip(logs) {
        for batch in log.batches.iter().take_while(|batch| batch.last() <= shard.position()) {
            for (txn, story) in batch.txns().flatten().zip(batch.stories().flatten()) {
                story.sent.iter().for_each(|sent| queues.entry((log.shard, sent.via)).or_default().0 += 1);
                if let Some(Receipt { from, seq }) = txn.received {
                    let (count, taken) = queues.entry((from, log.shard)).or_default();
                    (*count, *taken) =
                        (*count - isize::from(matches!(story.cause, Cause::Message { .. })), seq);
                }
            }
        }
    }
    for ((from, to), (count, taken)) in queues.into_iter().filter(|((from, to), _)| from != to) {
        let held = restored.shards[usize::from(from.0)].envelopes(to, taken).count();
        if !(0..=held as isize).contains(&count) {
            return Err(format!("{count} messages from {from} to {to} are under way, in {held} envelopes"));
        }
    }
    Ok(())
}

fn transfers(map: &Map, restored: Restored) -> BTreeMap<u64, (usize, StagedPiece, Bytes)> {
    let mut all = Vec::new();
    for ((id, shard), placement) in (0..).map(ShardId).zip(restored.shards).zip(&map.placements) {
        let (position, stamp, image) =
            (shard.position(), shard.stamp(), Bytes::from(shard.into_image().encode()));
        let (history, replicas) = (map.world.history, placement.replicas.clone());
        let piece = Piece::of(&image, 0, PIECE_BYTES);
        let staged = StagedPiece { history, shard: id, replicas, position, stamp, piece };
        all.extend(placement.nodes().map(|node| (node_index(node), staged.clone(), image.clone())));
    }
    (1..).zip(all).collect()
}
