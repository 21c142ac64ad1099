//! The backup agent, with a store that is slow or absent at times, in a process that is killed at times.
//!
//! Its messages cross the same faulty network as all others. `restore.rs` judges what it has stored.

use crate::agenda::{Event, Host};
use crate::dice::millis;
use crate::network::node_index;
use crate::sim::{EPOCH, NEVER, Sim, trace};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_backup::{
    Agent, Backup, Effect, Ending, Error, Inspection, Location, MemoryStore, Restored, Resumption, Settings,
    StoredBatch, Upload,
};
use zonedb_checker::ShardLog;
use zonedb_format::backup::{BackupOrder, BackupResponse, LogPage, Survey};
use zonedb_format::operator::{Order, Response};
use zonedb_format::{Message, Peer};
use zonedb_model::{Moment, Position, ShardId, TimelineId, Timestamp};
use zonedb_node::Node;

pub const AGENT: Peer = Peer::Operator(3);
/// The chance of each of the agent's own faults in each round of a storm.
const FAULT_CHANCE: f64 = 0.006;
/// One partial moment in so many is restored, up to so many in a run.
const PARTIAL_KEPT_EVERY: u64 = 3;
const PARTIAL_KEPT_MAX: usize = 12;

/// The agent's process and its store.
#[derive(Default)]
pub struct SimBackup {
    pub store: MemoryStore,
    agent: Option<Box<Agent>>,
    /// How often it has started. The uploads of an earlier life may still land.
    life: u64,
    down_until: Moment,
    wake: Moment,
    /// By when each lands, and a serial number.
    uploads: BTreeMap<(Moment, u64), (u64, Upload)>,
    upload_count: u64,
    store_down_until: Moment,
    /// The agent and this node cannot reach each other until then.
    cut_off: (Moment, usize),
    keep: Duration,
    inspection: Inspection,
    /// The nodes that have reached their bound on kept logs, or have taken a snapshot in place of a log.
    excused: BTreeSet<usize>,
    /// One of those has told an agent that it lacks a log.
    may_have_a_gap: bool,
    /// The store as it was after some of the uploads that added a partial moment.
    pub partial_stores: Vec<MemoryStore>,
    partial_count: u64,
    /// When each survey began.
    surveys: Vec<Timestamp>,
}

impl SimBackup {
    /// No fault here loses an object or copies a world, so no loss may be found, and the history must not fork.
    fn tidy(&mut self, timeline: TimelineId) -> Result<(), Error> {
        Backup::open(&self.store, timeline)?.prune(self.keep)?;
        assert_eq!(Location::open(&self.store, Some(timeline))?.find_losses(&mut self.inspection)?, []);
        let mut location = Location::open(&self.store, None)?;
        let cuts = location.plan_pruning(self.keep)?;
        location.prune(&cuts)
    }

    /// Reads the stored history as a feed does. It has just what the shards committed, as far as each shard's position in the
    /// `newest` moment at least, and no gap unless a node could not keep a log. `committed` is how far the replicas are.
    pub fn check_history(
        &self,
        location: &Location,
        logs: &[ShardLog],
        newest: &Restored,
        committed: impl Fn(ShardId) -> Option<Position>,
    ) -> Result<(), String> {
        let start = location.start_log(None, |shard| (shard.id(), shard.position()));
        let (mut cursor, _, reached) = start.map_err(|why| why.to_string())?;
        let mut reached = BTreeMap::from_iter(reached);
        loop {
            let pages = match location.read_log(&cursor, false) {
                Err(why) if self.may_have_a_gap && why.to_string().contains("has a gap") => return Ok(()),
                other => other.map_err(|why| why.to_string())?,
            };
            for StoredBatch { shard, batch, .. } in pages.iter().flat_map(|page| &page.batches) {
                let log = &logs[usize::from(shard.0)].batches;
                // The auditor's log may be a few batches behind the replicas.
                let is_committed = match log.get(log.partition_point(|it| it.first < batch.first)) {
                    Some(it) => (it.first, &it.txns) == (batch.first, &batch.txns),
                    None => Some(batch.last()) <= committed(*shard),
                };
                if !is_committed {
                    return Err(format!("it has another batch at {shard}@{}", batch.first));
                }
                reached.insert(*shard, batch.last());
            }
            let Some(last) = pages.into_iter().next_back() else { break };
            cursor = last.cursor;
        }
        match newest
            .shards
            .iter()
            .find(|it| reached.get(&it.id()).copied().unwrap_or_default() < it.position())
        {
            Some(shard) => Err(format!("it ends before {}@{}", shard.id(), shard.position())),
            None => Ok(()),
        }
    }

    /// A later moment will supersede the partial one, so it is judged on a copy.
    fn keep_partial_store(&mut self) {
        if self.partial_count.is_multiple_of(PARTIAL_KEPT_EVERY)
            && self.partial_stores.len() < PARTIAL_KEPT_MAX
        {
            let copy = MemoryStore::default();
            copy.objects().clone_from(&self.store.objects());
            self.partial_stores.push(copy);
        }
        self.partial_count += 1;
    }

    /// Notes whether a node that has had its turn may lack logs that the store lacks too.
    pub fn watch(&mut self, index: usize, node: &Node) {
        let metrics = node.metrics();
        if metrics.has_given_up_logs || metrics.snapshots_installed > 0 {
            self.excused.insert(index);
        }
    }

    /// When the first of the two surveys of this moment began. A moment's time is rounded up to the millisecond.
    pub fn beginning_of(&self, time: Timestamp) -> Timestamp {
        self.surveys[self.surveys.partition_point(|began| *began + millis(1) <= time).saturating_sub(2)]
    }
}

/// Whether it begins a survey. A node that is asked again is not told the status.
fn is_survey(effect: &Effect) -> bool {
    matches!(
        effect,
        Effect::Send(_, Message::Order { order: Order::Backup(BackupOrder::Survey(Some(_))), .. })
    )
}

impl Sim {
    /// Once a round: starts the agent, strikes at it, and deletes what has expired.
    pub fn look_after_backup(&mut self) {
        if !self.scenario.has_backup {
            return;
        }
        if self.storm_ends().is_some() {
            self.strike_at_backup();
        }
        if self.backup.agent.is_none() && self.now >= self.backup.down_until.max(self.backup.store_down_until)
        {
            self.start_agent();
        }
        if self.dice.chance(0.05)
            && let Some(timeline) =
                self.backup.agent.as_ref().filter(|it| it.may_delete()).map(|it| it.timeline())
            && let Err(why) = self.backup.tidy(timeline)
        {
            self.fail(format!("{why} (B1)"));
        }
    }

    fn strike_at_backup(&mut self) {
        let until = self.now + self.draw_length();
        if self.dice.chance(FAULT_CHANCE) {
            trace!(self, "the backup agent is killed");
            (self.backup.agent, self.backup.down_until) =
                (None, if self.dice.chance(0.5) { until } else { self.now });
        } else if self.dice.chance(FAULT_CHANCE) {
            trace!(self, "the store is down until {until:?}");
            self.backup.store_down_until = until;
        } else if self.dice.chance(FAULT_CHANCE) {
            self.backup.cut_off = (until, self.dice.roll(0..self.nodes.len()));
        } else if self.dice.chance(10.0 * FAULT_CHANCE) {
            // One node is surveyed later than the others, so the positions are not a consistent cut.
            let link = (Host::Operator, Host::Node(self.dice.roll(0..self.nodes.len())));
            self.network.links.entry(link).or_default().slow = (until, self.dice.span(20, 600));
        }
    }

    fn start_agent(&mut self) {
        let Some(map) = self.newest_map().cloned() else { return };
        let cores = self.nodes.iter().filter_map(|node| node.core.as_ref());
        let surveys = Vec::from_iter(cores.map(|core| Survey { log_ends: core.log_ends(), ..core.survey() }));
        let found = Resumption::find(&self.backup.store, &map, &surveys, &mut self.backup.inspection);
        let Some(resumption) = found.expect("the backup is of this world") else { return };
        let (usual, dice) = (Settings::default(), &mut self.dice);
        let settings = Settings {
            location: Some("the store".into()),
            interval: millis(dice.pick(&[50, 200, 1_000])),
            snapshot_every: millis(dice.pick(&[1_500, 5_000, 3_600_000])),
            log_bytes_min: dice.pick(&[20_000, usual.log_bytes_min]),
            buffer_bytes: dice.pick(&[30_000, usual.buffer_bytes]),
            keep: millis(dice.pick(&[4_000, 60_000, 60_000])),
        };
        (self.backup.life, self.backup.keep) = (self.backup.life + 1, settings.keep);
        self.backup.agent =
            Some(Box::new(Agent::new(settings, map, resumption, self.now, dice.bits() as u32)));
        self.poll_agent();
    }

    fn is_cut_off_from(&self, node: Peer) -> bool {
        let (until, index) = self.backup.cut_off;
        self.now < until && matches!(node, Peer::Node(id) if node_index(id) == index)
    }

    pub fn tell_agent(&mut self, from: Peer, message: Message) {
        let is_lost = self.is_cut_off_from(from);
        if let Message::Response { response: Response::Backup(BackupResponse::Logs(pages)), .. } = &message {
            let is_excused = matches!(from, Peer::Node(id) if self.backup.excused.contains(&node_index(id)));
            self.backup.may_have_a_gap |= is_excused && pages.iter().any(|(_, page)| *page == LogPage::Lost);
        }
        if let Some(agent) = self.backup.agent.as_mut().filter(|_| !is_lost) {
            agent.on_message(self.now, from, message);
            self.poll_agent();
        }
    }

    pub fn wake_agent(&mut self) {
        let mut is_due = self.now >= self.backup.wake;
        while let Some(entry) = self.backup.uploads.first_entry().filter(|entry| entry.key().0 <= self.now) {
            let (life, upload) = entry.remove();
            self.finish_upload(life, upload);
            is_due = true;
        }
        if is_due {
            self.poll_agent();
        }
    }

    fn finish_upload(&mut self, life: u64, upload: Upload) {
        let backup = &mut self.backup;
        let is_down = self.now < backup.store_down_until;
        // A store that is failing may take an object and not say so.
        let stored = (!is_down || self.dice.chance(0.2)).then(|| upload.store(&backup.store));
        if matches!(stored, Some(Ok(_))) && upload.has_partial_point() {
            backup.keep_partial_store();
        }
        let Some(agent) = backup.agent.as_mut().filter(|_| life == backup.life) else { return };
        match stored {
            Some(Err(Error::Superseded)) => backup.agent = None,
            Some(Ok(_)) if !is_down => agent.on_uploaded(upload),
            _ => {
                agent.on_upload_failed("the store is down".into());
                self.begin_upload(upload, millis(200));
            }
        }
    }

    fn begin_upload(&mut self, upload: Upload, after: Duration) {
        let longest = if self.storm_ends().is_some() && self.dice.chance(0.02) { 1_500 } else { 30 };
        let at = self.now + after + self.dice.span(1, longest);
        self.backup.upload_count += 1;
        self.backup.uploads.insert((at, self.backup.upload_count), (self.backup.life, upload));
        self.agenda.add(at, Event::WakeAgent);
    }

    fn poll_agent(&mut self) {
        let Some(agent) = &mut self.backup.agent else { return self.backup.wake = NEVER };
        let wall = Timestamp(EPOCH.0 + self.now.0);
        let next = agent.poll(self.now, wall);
        let effects = Vec::from_iter(agent.effects());
        match agent.ending().cloned() {
            Some(Ending::NewTimeline | Ending::NewBranch) => return self.backup.agent = None,
            // No fault here loses a committed transaction.
            Some(Ending::Diverged(why)) => return self.fail(format!("{why} (B1)")),
            None => {}
        }
        self.backup.surveys.extend(effects.iter().any(is_survey).then_some(wall));
        for effect in effects {
            match effect {
                Effect::Send(node, _) if self.is_cut_off_from(Peer::Node(node)) => {}
                Effect::Send(node, message) => self.send((Host::Operator, AGENT), Peer::Node(node), message),
                Effect::Upload(upload) => self.begin_upload(upload, Duration::ZERO),
            }
        }
        if std::mem::replace(&mut self.backup.wake, next) != next {
            self.agenda.add(next, Event::WakeAgent);
        }
    }

    /// Whether a moment after `since` can be restored, if the run takes a backup.
    pub fn backup_has_passed(&self, since: Moment) -> bool {
        let newest = || self.backup.agent.as_ref()?.status().newest;
        !self.scenario.has_backup || newest().is_some_and(|time| time.0 > EPOCH.0 + since.0)
    }
}
