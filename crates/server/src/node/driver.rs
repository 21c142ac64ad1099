//! The node's one loop: take all the input there is, poll the core once, and carry out its effects.
//!
//! Nothing waits for a tick. [`LoadControl`] makes batches of calls, entries, socket writes and syncs grow before the core is full.

use super::metrics;
use super::stopwatch::Stopwatch;
use super::watchdog::WatchedNet;
use super::welcome::Welcome;
use crate::access::Access;
use crate::clock::Clock;
use crate::monitor::Monitor;
use crate::printing::one_line;
use crate::signals::Stop;
use crate::switches::{Switch, Switches, freeze};
use anyhow::{Context, Result, bail};
use std::pin::{Pin, pin};
use std::time::Duration;
use tokio::task::{JoinHandle, spawn_blocking, yield_now};
use tokio::time::{Instant, Sleep};
use zonedb_format::backup::BackupOrder;
use zonedb_format::map::{Map, MapUpdate};
use zonedb_format::operator::{DirectoryOrder, Order, Response};
use zonedb_format::versions::ClusterVersion;
use zonedb_format::{Message, Peer};
use zonedb_model::{Moment, NodeId, Timestamp};
use zonedb_net::{Event, Net};
use zonedb_node::load::{self, LoadControl};
use zonedb_node::{Config, Effect, Fenced, Node, Recovered};
use zonedb_script::TimeLimit;
use zonedb_storage::threads;
use zonedb_storage::{Disk, Folder, Medium, Memory, Report, Scrubber, has_lost_files, is_blank};

/// Half of the longest turn through which the watchdog keeps the node in touch with its peers.
pub const RUN_LIMIT: TimeLimit =
    TimeLimit { clock: crate::clock::thread_time, limit: Duration::from_millis(250) };
const STALE_AFTER: Duration = Duration::from_micros(500);
/// Shorter than that of the thread that writes checkpoints.
const LOOP_SLICE: Duration = Duration::from_micros(600);
const CHORES_EVERY: Duration = Duration::from_millis(250);
/// How many damaged checkpoints are written again at a time. Each holds a frozen copy of a shard.
const REPAIRS_AT_ONCE: usize = 64;
/// Its last messages get this long to leave. Closing a socket with unread input would destroy them.
const LINGER: Duration = Duration::from_millis(100);
/// A disk that has hung must not keep the process from ending.
const RECORD_LENGTHS_WITHIN: Duration = Duration::from_secs(2);
/// Nor must one that cannot be read, if no file is known to be lost and the shards have other replicas.
const UNREADABLE_FOR: Duration = Duration::from_secs(5);
const ALREADY_FOUNDED: &str = "this node already belongs to a cluster, which was founded before";
const MAP_LOST: &str = "this node already belongs to a cluster, which was founded before, and has lost its log or was \
    cut off then. Start the cluster's other nodes. If none has its files, put those back or restore a backup onto new \
    nodes: see \"Every replica of a shard has lost its files\" in docs/operating/stopped-shards.md. \
    Empty its folder only if you need nothing in it";

pub struct Driver {
    config: Config,
    node: Node,
    net: WatchedNet,
    storage: Storage,
    folder: Folder,
    access: Access,
    medium: Medium,
    scrubber: Scrubber,
    /// The log is being written again. The scrubber forgets its damage as soon as its files are closed.
    is_repairing_log: bool,
    /// When the process started, if it then found that the disk had lost some of its data.
    started_damaged_at: Option<Moment>,
    clock: Clock,
    monitor: Monitor,
    timings: metrics::Timings,
    marks: crate::marks::NodeMarks,
    welcome: Welcome,
    load: LoadControl,
    /// The version of the map which the network was last given, whether the node held its id then, and whether its disk
    /// had a map.
    followed: (u64, bool, bool),
    /// The addresses that the network was last given in place of the map's.
    moved_nodes: Vec<(NodeId, String)>,
    next_chores: Moment,
    is_stopping: bool,
    /// Why the node cannot go on at the cluster's version. No effect is carried out once this is set.
    version_error: Option<anyhow::Error>,
    effects: Vec<Effect>,
    worker: super::worker::Worker,
}

enum Storage {
    Working(Disk),
    /// The core is handing over. What it holds is needed before the disk is opened again.
    Failed(Disk),
    /// The core has stopped, and turns askers away.
    Reopening(JoinHandle<(Disk, Recovered)>),
    /// The disk works again.
    Reopened(Disk, Recovered),
    /// Only while it changes from one of those to another.
    Changing,
}

impl Storage {
    /// Cancel safe. `None` says that it has reopened.
    async fn report(&mut self) -> Option<Report> {
        match self {
            Self::Working(disk) => Some(disk.report().await),
            Self::Reopening(task) => {
                let (disk, recovered) = task.await.expect("reopening does not panic");
                *self = Self::Reopened(disk, recovered);
                None
            }
            Self::Failed(_) | Self::Reopened(..) | Self::Changing => std::future::pending().await,
        }
    }

    fn working(&mut self) -> Option<&mut Disk> {
        if let Self::Working(disk) = self { Some(disk) } else { None }
    }
}

impl Driver {
    pub fn new(
        config: Config,
        mut net: Net,
        folder: Folder,
        access: Access,
        scrubber: Scrubber,
        monitor: Monitor,
        shortest_round: Duration,
    ) -> Result<Self> {
        let medium = folder.medium();
        let (disk, recovered) = Disk::open(folder.path(), &medium).with_context(|| {
            format!("cannot use {}: see that its disk works and has room", folder.path().display())
        })?;
        if let Some(cluster) = folder.cluster() {
            net.set_history(cluster);
            net.raise_cluster_version(folder.cluster_version());
        }
        let clock = Clock::start();
        let has_lost_log = folder.cluster().is_some() && recovered.map.is_none();
        let is_damaged = has_lost_log || recovered.groups.values().any(|group| group.corrupt);
        Ok(Self {
            started_damaged_at: is_damaged.then(|| clock.now()),
            node: new_core(&config, recovered, clock),
            config,
            net: WatchedNet::new(net, clock)?,
            storage: Storage::Working(disk),
            folder,
            access,
            medium,
            scrubber,
            is_repairing_log: false,
            clock,
            timings: metrics::Timings::default(),
            monitor,
            marks: Default::default(),
            welcome: Welcome::default(),
            load: LoadControl::new(shortest_round),
            followed: (0, false, false),
            moved_nodes: Vec::new(),
            next_chores: clock.now(),
            is_stopping: false,
            version_error: None,
            effects: Vec::new(),
            worker: super::worker::Worker::start()?,
        })
    }

    /// Returns why it was fenced, unless it stopped because it was asked to.
    pub async fn run(mut self, mut stop: Stop, mut switches: Switches) -> Result<Option<Fenced>> {
        threads::go_before_others(LOOP_SLICE);
        let mut events = Vec::new();
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        while !self.has_stopped() {
            let began = self.clock.now();
            self.net.begin_turn(began);
            let next = self.turn(&mut events);
            if let Some(error) = self.version_error.take() {
                return Err(error);
            }
            if let Some(why) = self.node.fenced() {
                return Ok(Some(why));
            }
            if self.clock.now() >= self.next_chores {
                self.do_chores()?;
                self.marks.write(began);
            }
            let now = self.clock.now();
            self.timings.turns += now - began;
            // Reading the turn's input was work too.
            let woke = Moment(began.0.saturating_sub(self.net.take_reading_time().as_micros() as u64));
            if let Some(rest) = self.load.rest_after(woke, now, next) {
                // Asleep in tokio, the thread would still be woken by every packet.
                std::thread::sleep(rest);
            }
            if self.clock.now() - began >= STALE_AFTER {
                // Only this makes tokio look at the sockets, if something else below is ready at once.
                yield_now().await;
            }
            let deadline = self.clock.instant(next.min(self.next_chores));
            // The timer comes last: a process that was held up must hear its peers before it misses them.
            tokio::select! {
                biased;
                () = stop.requested() => self.begin_shutdown(),
                switch = switches.next() => self.flip(switch)?,
                () = self.net.receive(&mut events) => {}
                report = self.storage.report() => report.into_iter().for_each(|report| self.on_report(report)),
                () = until(deadline, timer.as_mut()) => {}
            }
        }
        load::Driver::send_held(&mut self);
        let linger = async {
            loop {
                self.net.receive(&mut events).await;
                events.clear();
            }
        };
        let _ = tokio::time::timeout(LINGER, linger).await;
        self.repair_before_exit(&mut stop, &mut switches).await?;
        self.record_lengths().await;
        tracing::info!("stopped");
        Ok(None)
    }

    /// Memory may hold the only copy of what the disk has lost, so the process does not end until that is stored again.
    async fn repair_before_exit(&mut self, stop: &mut Stop, switches: &mut Switches) -> Result<()> {
        self.scrubber.check_presence();
        if self.holds_nothing() && self.scrubber.damaged_checkpoints().is_empty() {
            return Ok(());
        }
        let is_damaged = self.is_log_damaged() || !self.scrubber.damaged_checkpoints().is_empty();
        let loss = has_lost_files(self.folder.path(), &self.medium);
        if is_damaged || !matches!(loss, Ok(false)) {
            let has_peers = self.node.map().is_some_and(|map| map.world.replicas > 1);
            let may_give_up = !is_damaged && loss.is_err() && has_peers;
            let give_up_at = Instant::now() + UNREADABLE_FOR;
            tracing::warn!(
                "writing damaged or missing files again from memory before stopping, which waits for room if it must"
            );
            self.begin_reopening();
            while matches!(self.storage, Storage::Reopening(_)) {
                tokio::select! {
                    _ = self.storage.report() => {}
                    switch = switches.next() => self.flip(switch)?,
                    () = stop.requested() => bail!("told again to stop, before the disk was repaired"),
                    () = tokio::time::sleep_until(give_up_at), if may_give_up => {
                        bail!("stopped without checking the log, because the disk cannot be read")
                    }
                }
            }
        }
        self.mend_identity();
        Ok(())
    }

    async fn record_lengths(&self) {
        let (Storage::Working(disk) | Storage::Reopened(disk, _)) = &self.storage else { return };
        let (job, (done, finished)) = (disk.record_lengths(), tokio::sync::oneshot::channel());
        // The runtime would wait for a blocking task of its own.
        let _ = std::thread::Builder::new().name("manifest".into()).spawn(move || {
            job();
            done.send(())
        });
        let _ = tokio::time::timeout(RECORD_LENGTHS_WITHIN, finished).await;
    }

    /// Such a node has nothing to write again. If its files change, somebody may be putting back the ones that it lost.
    fn holds_nothing(&self) -> bool {
        self.node.map().is_none() && is_blank(&self.node.transcribe())
    }

    /// Returns when the core next has something to do.
    fn turn(&mut self, events: &mut Vec<Event>) -> Moment {
        while let Some(report) = self.storage.working().and_then(Disk::try_report) {
            self.on_report(report);
        }
        self.restart_if_reopened();
        let (now, wall) = self.clock.read_both();
        self.node.read_clocks(now, wall);
        self.net.lock().take_receiving().into_iter().for_each(|peer| self.node.on_progress(now, peer));
        for event in events.drain(..) {
            self.welcome.observe(now, &event);
            match event {
                Event::Message(
                    from,
                    Message::Order {
                        ticket,
                        order: Order::Found(map) | Order::Backup(BackupOrder::Found(map)),
                    },
                ) if self.folder.cluster().is_some_and(|cluster| cluster != map.world.history) => {
                    // The core has no map if the log was lost, but the folder may hold checkpoints of the old cluster.
                    let response = self.already_founded();
                    self.net.lock().send(from, &Message::Response { ticket, response });
                }
                Event::Message(
                    from,
                    Message::Order {
                        ticket,
                        order: Order::Backup(BackupOrder::Stage(_) | BackupOrder::Claim(_)),
                    },
                ) if self.folder.cluster().is_some() => {
                    let response = self.already_founded();
                    self.net.lock().send(from, &Message::Response { ticket, response });
                }
                Event::Message(from, Message::Order { ticket, order: Order::Introduce })
                    if self.folder.cluster().is_some() && self.node.map().is_none() =>
                {
                    let response = self.already_founded();
                    self.net.lock().send(from, &Message::Response { ticket, response });
                }
                // An order to finalize the present version asks whether a connected command would hold up the next.
                Event::Message(
                    from,
                    Message::Order { ticket, order: Order::Directory(DirectoryOrder::Finalize(version)) },
                ) if let Some(why) = self.outdated_command(from, version) => {
                    let response = Response::Failed(why);
                    self.net.lock().send(from, &Message::Response { ticket, response });
                }
                Event::Message(from, Message::Map(MapUpdate::Whole(map)))
                    if self.node.map().is_none()
                        && self.folder.cluster().is_none()
                        && !self.net.lock().is_seeded_by(from, &map) =>
                {
                    self.welcome.note_stranger(now, from)
                }
                Event::Message(from, message) => {
                    self.marks.on_received(now, from, &message);
                    self.load.receive(&mut self.node, now, from, message)
                }
                Event::Broken(peer @ Peer::Node(node)) if self.net.lock().check_absence(peer) => {
                    self.node.on_absent(now, node)
                }
                Event::Broken(_) | Event::Refused(..) => {}
            }
        }
        self.load.time_queues(now);
        load::turn(self)
    }

    fn outdated_command(&self, asker: Peer, version: ClusterVersion) -> Option<String> {
        let net = self.net.lock();
        let (address, why) =
            net.command_older_than(asker).filter(|_| net.cluster_version() == Some(version))?;
        Some(format!("from {address}, {why}"))
    }

    fn already_founded(&self) -> Response {
        Response::Failed(if self.node.map().is_some() { ALREADY_FOUNDED } else { MAP_LOST }.into())
    }

    /// Messages for nodes leave first. On one processor the log's thread would otherwise run ahead of them, and
    /// the followers' syncs would follow ours instead of overlapping it.
    fn carry_out_effects(&mut self) {
        self.follow_map();
        self.version_error = self.version_error.take().or_else(|| self.follow_cluster_version().err());
        if self.version_error.is_some() {
            return;
        }
        let mut net = self.net.lock();
        for effect in self.node.effects() {
            match effect {
                Effect::Send(to @ (Peer::Node(_) | Peer::Seed(_) | Peer::Starting(_)), message) => {
                    net.send(to, &message)
                }
                Effect::Send(to, message) => {
                    self.marks.on_sent(self.clock, to, &message);
                    self.load.hold(to, message)
                }
                other => self.effects.push(other),
            }
        }
        net.flush();
        drop(net);
        for effect in self.effects.drain(..) {
            match (effect, self.storage.working()) {
                (Effect::Log(shard, line), _) => {
                    tracing::info!(target: "game", %shard, "{}", one_line(&line))
                }
                (Effect::Offload(job), _) => self.worker.run(job),
                (Effect::Write(write), Some(disk)) => disk.write(write),
                (Effect::Checkpoint(job), Some(disk)) => disk.checkpoint(job),
                (Effect::DropCheckpoint(group), Some(disk)) => disk.drop_checkpoint(group),
                (Effect::Send(..), _) | (_, None) => {}
            }
        }
    }

    /// Marks the folder with the version that the map or a peer has named, before any record of that version is stored.
    fn follow_cluster_version(&mut self) -> Result<()> {
        let net = self.net.lock();
        if let Some(why) = net.unsupported().get() {
            return Err((*why).into());
        }
        let version = net.cluster_version().unwrap_or_default();
        // The watchdog needs the network while the disk syncs.
        drop(net);
        self.folder.raise_cluster_version(version)
    }

    fn follow_map(&mut self) {
        self.net.lock().dial_as(self.node.peer());
        self.net.lock().avoid(self.node.vacated());
        self.net.lock().set_may_be_copy(self.node.may_be_in_copy());
        let holds_id = self.node.peer() == Peer::Node(self.config.id);
        let (is_stored, moved) = (self.node.has_stored_map(), self.node.moved_nodes());
        let has_moves = !moved.clone().eq(self.moved_nodes.iter().map(|(node, address)| (*node, &**address)));
        let is_new = |map: &&Map| has_moves || (map.version, holds_id, is_stored) != self.followed;
        let Some(map) = self.node.map().filter(is_new) else { return };
        self.followed = (map.version, holds_id, is_stored);
        self.moved_nodes = moved.map(|(node, address)| (node, address.to_owned())).collect();
        self.net.lock().set_map(map);
        self.moved_nodes.iter().for_each(|(node, address)| self.net.lock().set_address(*node, address));
        // A folder that names a cluster and has no map is taken to have lost its log, and cannot be founded again.
        if holds_id
            && is_stored
            && self.folder.cluster() != Some(map.world.history)
            && let Err(error) = self.folder.set_cluster(map.world.history)
        {
            tracing::warn!("cannot yet record which cluster this is: {error}");
        }
        if let Err(error) = self.record_secret() {
            tracing::warn!("cannot yet record which secret this folder runs with: {error}");
        }
    }

    /// It writes only if the secret has changed.
    fn record_secret(&mut self) -> std::io::Result<()> {
        let holds_id = self.followed.1;
        if holds_id { self.folder.record_secret(&self.access.secret_fingerprints()) } else { Ok(()) }
    }

    fn on_report(&mut self, report: Report) {
        let now = self.clock.now();
        match report {
            Report::Synced(id, took) => {
                self.timings.syncs += took;
                self.node.on_synced(now, id);
            }
            Report::Checkpointed(group, bytes) => self.node.on_checkpointed(now, group, bytes),
            Report::Cramped(is_cramped) => {
                match is_cramped {
                    true => tracing::error!(
                        "the disk is nearly full: taking no writes until the log has been trimmed"
                    ),
                    false => tracing::warn!("the disk has room again"),
                }
                self.node.set_cramped(now, is_cramped);
            }
            Report::Repaired => {
                tracing::warn!("the log has been written again, and the disk works again");
                self.is_repairing_log = false;
            }
            Report::Failed(why) => {
                tracing::error!(
                    "the disk has failed ({why}): handing over, and resuming when it works again"
                );
                self.node.on_disk_failed(now);
                if let Storage::Working(disk) = std::mem::replace(&mut self.storage, Storage::Changing) {
                    self.storage = Storage::Failed(disk);
                }
            }
        }
    }

    fn restart_if_reopened(&mut self) {
        if matches!(self.storage, Storage::Reopened(..))
            && self.node.has_stopped()
            && !self.is_stopping
            && let Storage::Reopened(disk, recovered) =
                std::mem::replace(&mut self.storage, Storage::Changing)
        {
            tracing::warn!("the disk works again");
            let earlier = std::mem::replace(&mut self.node, new_core(&self.config, recovered, self.clock));
            self.node.inherit(&earlier);
            (self.storage, self.is_repairing_log) = (Storage::Working(disk), false);
        }
    }

    fn do_chores(&mut self) -> Result<()> {
        self.next_chores = self.clock.now() + CHORES_EVERY;
        self.mend_damage();
        let core = self.node.metrics();
        self.storage.working().inspect(|disk| disk.set_wanted_bytes(core.log_bytes as usize));
        self.storage
            .working()
            .into_iter()
            .for_each(|disk| self.node.set_room(disk.room(), disk.spare_room()));
        let disk_works = self.storage.working().is_some() && !self.node.is_disk_useless();
        self.monitor.set_ready(match self.node.map() {
            _ if self.is_stopping => Err("stopping"),
            _ if !disk_works => Err("the disk is full, or has failed or hung"),
            None if self.node.is_damaged() && self.holds_nothing() => {
                Err("its files were changed or deleted while it held no data: restart it")
            }
            _ if self.node.is_damaged() => {
                Err("files on the disk are damaged or missing, and not yet repaired")
            }
            None if self.folder.cluster().is_some() => {
                Err("has lost its log, and waits to hear from its cluster")
            }
            None => Err("waiting to join a cluster, or for `zonedb found`"),
            Some(_) if self.node.peer() != Peer::Node(self.config.id) => {
                Err("asking whether this node's id is still in use at its former address")
            }
            Some(_) if !self.node.has_confirmed_map() => Err("waiting for the directory to confirm its map"),
            Some(_) if !self.node.is_ready() => Err("catching up"),
            Some(_) => Ok(()),
        });
        self.node.set_memory(crate::memory::latest());
        metrics::publish(&self.monitor, &core, self.net.lock().traffic(), disk_works);
        // A disk that fails is reported elsewhere, and this is tried again.
        let _ = self.record_secret();
        metrics::publish_troubles(
            &self.monitor,
            &self.node,
            self.started_damaged_at.map(|at| self.clock.now() - at),
        );
        let help = "Heartbeats that the watchdog sent because a turn of the loop took over 55 ms";
        self.monitor.counter("watchdog_heartbeats_total", help, self.net.heartbeats());
        self.timings.publish(&self.monitor, &self.load);
        super::function_metrics::publish(&self.monitor, zonedb_node::function_report(&self.node).functions);
        self.monitor.gauge(
            "round_seconds",
            "How long calls now gather before they are proposed",
            self.load.round().as_secs_f64(),
        );
        self.welcome.check(self.clock.now(), self.config.seeds, &mut self.net.lock())
    }

    /// What is damaged is written again from memory. The core runs on, since a restart would wait for any voter that is away.
    fn mend_damage(&mut self) {
        let (now, is_log_damaged) = (self.clock.now(), self.is_log_damaged());
        let checkpoints = self.scrubber.damaged_checkpoints();
        self.node.set_damaged(is_log_damaged || !checkpoints.is_empty());
        for group in checkpoints.into_iter().take(REPAIRS_AT_ONCE) {
            self.node.on_checkpoint_damaged(now, group);
        }
        self.mend_identity();
        let help = "Damaged or missing files found while running";
        self.monitor.counter("damage_found_total", help, self.scrubber.found());
        if self.node.has_stopped() {
            if !self.is_stopping {
                self.begin_reopening();
            }
        } else if is_log_damaged && !self.is_repairing_log && !self.holds_nothing() {
            self.begin_repair();
        }
    }

    fn is_log_damaged(&self) -> bool {
        self.is_repairing_log || self.scrubber.is_log_damaged()
    }

    fn begin_repair(&mut self) {
        // The old log is first given every write that memory already reflects.
        self.node.flush();
        self.carry_out_effects();
        let Some(disk) = self.storage.working().filter(|_| self.version_error.is_none()) else { return };
        tracing::warn!("writing the damaged log again from memory: this node acknowledges nothing meanwhile");
        let mut checkpoints = self.node.freeze_checkpoints();
        // The one that is being stored may be a snapshot, which is newer than the replica's state.
        checkpoints.retain(|job| !self.node.is_storing_checkpoint(job.group));
        disk.repair(
            self.folder.path(),
            Memory { log: self.node.transcribe(), checkpoints, is_log_damaged: true },
        );
        self.is_repairing_log = true;
    }

    fn mend_identity(&mut self) {
        if !self.holds_nothing()
            && self.scrubber.take_identity_damage()
            && let Err(error) = self.folder.restore()
        {
            tracing::error!("cannot write the folder's identity again: {error:#}");
        }
    }

    /// The core must take no further part. It does nothing if the disk is being reopened already.
    fn begin_reopening(&mut self) {
        let is_log_damaged = self.is_log_damaged();
        self.storage = match std::mem::replace(&mut self.storage, Storage::Changing) {
            Storage::Working(disk) | Storage::Failed(disk) => {
                let (log, checkpoints) = (self.node.transcribe(), self.node.freeze_checkpoints());
                let (folder, memory) =
                    (self.folder.path().to_owned(), Memory { log, checkpoints, is_log_damaged });
                self.is_repairing_log = is_log_damaged;
                Storage::Reopening(spawn_blocking(move || disk.reopen(&folder, memory)))
            }
            other => other,
        };
    }

    fn flip(&mut self, switch: Switch) -> Result<()> {
        match switch {
            Switch::Net(fault) => self.net.lock().inject(fault),
            Switch::SlowDisk(delay) => self.medium.set_sync_delay(delay),
            Switch::DiskFull(full) => self.medium.set_full(full),
            Switch::DiskSize(bytes) => self.medium.set_size(self.folder.path(), bytes),
            Switch::DiskCramped(cramped) => self.medium.set_cramped(cramped),
            Switch::ClockAhead(ahead) => self.clock.ahead = ahead,
            Switch::Full(_) => tracing::debug!("a node grants no openings"),
            Switch::PowerLoss => {
                // The watchdog must lose its power too.
                let _net = self.net.lock();
                self.medium.lose_power()?;
                freeze()
            }
        }
        Ok(())
    }

    fn begin_shutdown(&mut self) {
        if !self.is_stopping {
            tracing::info!("handing over before stopping");
            self.is_stopping = true;
            self.monitor.set_ready(Err("stopping"));
            self.node.begin_shutdown(self.clock.now());
        }
    }

    fn has_stopped(&self) -> bool {
        self.is_stopping && self.node.has_stopped()
    }
}

impl load::Driver for Driver {
    fn parts(&mut self) -> (&mut Node, &mut LoadControl) {
        (&mut self.node, &mut self.load)
    }

    fn now(&mut self) -> Moment {
        self.clock.now()
    }

    fn processor_time(&mut self) -> Option<Duration> {
        Some(crate::clock::thread_time())
    }

    fn clocks(&mut self) -> (Moment, Timestamp) {
        self.clock.read_both()
    }

    fn carry_out_effects(&mut self) {
        Driver::carry_out_effects(self);
    }

    fn report_congestion(&mut self) {
        self.node.set_congested(self.net.lock().congested());
    }

    fn send_held(&mut self) -> u32 {
        let mut net = self.net.lock();
        self.load.take_held().for_each(|(to, message)| net.send(to, &message));
        net.flush()
    }
}

fn new_core(config: &Config, recovered: Recovered, clock: Clock) -> Node {
    let config = Config { random_seed: zonedb_net::random(), ..config.clone() };
    let load =
        |game: &_| Ok(Box::new(Stopwatch::new(zonedb_script::load_within(game, Some(RUN_LIMIT))?)) as _);
    let (now, wall) = clock.read_both();
    let mut node = Node::new(config, recovered, Box::new(load), now, wall);
    node.load_later_games_with(Box::new(|game| {
        let mut loading = zonedb_script::begin_loading(game, Some(RUN_LIMIT));
        Box::new(move || loading().map_ok(|logic| Box::new(Stopwatch::new(logic)) as _))
    }));
    node
}

/// tokio's timers round up to a millisecond, which a core that has more to do at once must not pay.
async fn until(deadline: Instant, mut timer: Pin<&mut Sleep>) {
    if deadline <= Instant::now() {
        return yield_now().await;
    }
    if timer.deadline() != deadline {
        timer.as_mut().reset(deadline);
    }
    timer.await;
}
