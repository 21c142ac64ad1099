//! The backup agent's core. It takes nodes' answers and the time, and returns requests to send and objects to store.
//!
//! The agent holds what the store has not yet taken, up to a bound, and then stops reading. Nodes keep their logs for it,
//! up to a bound too. If they have trimmed a log by the time it reads again, it goes on in a new branch, and reports the gap.

mod bases;
mod games;
mod logs;
mod partial;
mod survey;
#[cfg(test)]
mod tests;
mod upload;

pub use upload::Upload;

use crate::horizon::oldest_kept;
use crate::{Error, Loss, Resumption};
use bases::NewBase;
use bytes::Bytes;
use games::Games;
use logs::{LogRead, Source};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use survey::OpenSurvey;
use upload::Object;
use zonedb_format::backup::objects::{Base, Catalog, Landmark, Limit, PartialPoint, Point, Segment};
use zonedb_format::backup::{BackupOrder, BackupResponse, BackupStatus, Gap, Takeover, Tip};
use zonedb_format::command::Command;
use zonedb_format::map::{Issuers, Map, MapUpdate};
use zonedb_format::operator::{Order, Response};
use zonedb_format::versions::{ClusterVersion, Release};
use zonedb_format::{Message, Peer};
use zonedb_model::{Moment, NodeId, ShardId, TimelineId, Timestamp, rare};

/// A request that has had no answer for this long is made again, to another node if there is one.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// The wait before asking again for something that a node did not have yet.
const RETRY_AFTER: Duration = Duration::from_millis(25);
/// A survey waits this long for nodes that do not answer.
const SURVEY_WITHIN: Duration = Duration::from_secs(1);
/// Meanwhile it asks again this often for the shards that have only just lost their writers.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// Two restore points that are further apart than this, and than three intervals, have a gap between them.
const GAP_MIN: Duration = Duration::from_secs(3);
/// A backup whose newest point is older than this, and than three intervals, is behind. A point is stored after the next.
const AGE_LIMIT_MIN: Duration = Duration::from_secs(10);
const GAPS_LISTED: usize = 16;
/// So many moments are kept while a shard has no writer. Each may become a segment, for which newer ones then wait.
const DOUBTFUL_MAX: usize = 600;
/// The nodes' logical clocks agree to within the time that a packet takes, which is less than this.
const LOGICAL_CLOCKS_AGREE: Duration = Duration::from_millis(250);
/// A segment is stored early once it is this large.
const SEGMENT_BYTES: usize = 32 << 20;
/// Some stores take one write a second to a name. So in a backlog, only one segment in this many is named in `newest`.
const ANNOUNCE_EVERY: u64 = 16;

/// How a backup is taken.
#[derive(Clone, Debug)]
pub struct Settings {
    /// What to call the store in `zonedb status`. Without this, the nodes are told nothing of the backup.
    pub location: Option<String>,
    /// The time between restore points.
    pub interval: Duration,
    /// The longest time between bases.
    pub snapshot_every: Duration,
    /// A base is not begun early for a log that is smaller than this.
    pub log_bytes_min: u64,
    /// The retention. A gap is listed for this long.
    pub keep: Duration,
    /// The agent stops reading while this many bytes wait for the store.
    pub buffer_bytes: usize,
}

impl Settings {
    /// Two restore points that are further apart than this have a gap between them.
    pub fn gap_min(&self) -> Duration {
        GAP_MIN.max(3 * self.interval)
    }

    /// A backup whose newest point is older than this is behind.
    pub fn age_limit(&self) -> Duration {
        AGE_LIMIT_MIN.max(self.gap_min())
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            location: None,
            interval: Duration::from_secs(1),
            snapshot_every: Duration::from_secs(3600),
            log_bytes_min: 256 << 20,
            keep: Duration::from_secs(7 * 24 * 3600),
            buffer_bytes: 1 << 30,
        }
    }
}

/// What the agent asks of its driver.
pub enum Effect {
    /// Send this to a node, as an operator. It may be lost.
    Send(NodeId, Message),
    /// Store this. Uploads may finish in any order.
    Upload(Upload),
}

/// Why an agent has finished.
#[derive(Clone, Debug, PartialEq)]
pub enum Ending {
    /// All the nodes have restarted, or others have taken their place. A new agent should take up their timeline.
    NewTimeline,
    /// The nodes cannot show that they have all that is stored, so the timeline is closed. A new agent will begin a branch.
    NewBranch,
    /// The world has lost transactions that the agent had found. No agent starts on this timeline again.
    Diverged(Error),
}

/// What a moment's surveys have found. It becomes a restore point once it has no doubts, and the next one's logs are copied.
pub struct Confirmed {
    time: Timestamp,
    /// The same time, by the steady clock.
    ended: Moment,
    segment: u64,
    ends: Vec<Tip>,
    limits: Vec<Limit>,
    bases: Vec<Base>,
    game_version: u64,
    /// The same at the second survey.
    later_game_version: u64,
    /// What the map said before the first survey. The cut has every claim that was made before that word.
    issuers: Issuers,
    /// The shards whose writers were not heard from.
    doubts: Vec<usize>,
}

/// What an agent passes on to the next one in its process.
#[derive(Clone, Copy, Default)]
pub struct Legacy {
    timeline: TimelineId,
    oldest: Option<Timestamp>,
    gap_count: u64,
}

/// Copies one timeline of a cluster to one store, continuously.
pub struct Agent {
    /// The cluster's version as the network knows it, which may be ahead of the map.
    announced_version: ClusterVersion,
    settings: Settings,
    map: Map,
    timeline: TimelineId,
    /// The timeline that the nodes name. `timeline` is that or a branch of it.
    trunk: TimelineId,
    ending: Option<Ending>,
    now: Moment,
    wall: Timestamp,
    started: Moment,
    last_ticket: u64,
    effects: Vec<Effect>,

    survey: Option<OpenSurvey>,
    next_survey: Moment,
    confirmed: VecDeque<Confirmed>,
    /// The latest moments since then.
    doubtful: VecDeque<Confirmed>,
    /// When it last made a restore point, and when the moment of its last partial point ended.
    last_point: Moment,
    last_partial: Moment,
    /// The time of the partial point that it has stored since the last restore point.
    stored_partial: Option<Timestamp>,
    /// A shard that the last survey could not confirm.
    unconfirmed: Option<ShardId>,
    /// By shard.
    sources: Vec<Source>,
    log_reads: BTreeMap<NodeId, LogRead>,
    new_base: Option<NewBase>,
    /// How much of a snapshot is asked for at a time.
    piece_bytes: usize,
    /// The last ticket that each node has answered.
    answered: BTreeMap<NodeId, u64>,
    games: Games,
    /// The version of the map that recorded the last command which has been read.
    last_command: u64,

    /// The number, the logs and the catalog of the segment that is being filled.
    next_segment: u64,
    logs: Vec<(ShardId, Bytes)>,
    log_bytes: usize,
    catalog: Catalog,
    /// The segments that are complete and not stored. Only the first is with the driver.
    segments: VecDeque<Object>,
    /// The size of those, and of the other uploads that are under way.
    unstored_bytes: usize,
    /// The newest moment in the segments that are stored, if `newest` does not cover it yet. It counts only then.
    unannounced: Option<Timestamp>,
    /// The catalog of the last segment that is in the store and is named in `newest`.
    stored: Catalog,
    /// The newest moment in the store that can be restored.
    restorable: Option<Timestamp>,
    /// The last point of an earlier timeline.
    predecessor: Option<Landmark>,
    /// By shard: where the logs of earlier timelines end. It is empty if this timeline has nothing to continue.
    earlier_tips: Vec<Option<Tip>>,
    /// The points after this time have gone from the store, so the next point ends a gap that began then.
    lost_since: Option<Timestamp>,
    /// The losses that this agent has counted, each with when it last found it. The catalog lists only the latest gaps.
    losses: Vec<(Gap, Timestamp)>,
    store_trouble: Option<String>,
    /// How many looks at the store have failed in a row, and why the last did.
    failed_looks: (usize, String),
    /// The same for the rest of the upkeep, on which the newest moment does not depend.
    failed_tidyings: (usize, String),
    /// The same for deleting what has expired.
    failed_expiries: (usize, String),
    earlier_timelines: usize,
    /// The newest moment when the first of those looks failed.
    unchecked_after: Option<Timestamp>,
}

impl Agent {
    /// `resumption` must be for the world of `map`. `random` must differ from start to start.
    pub fn new(settings: Settings, map: Map, resumption: Resumption, now: Moment, random: u32) -> Self {
        let Resumption { timeline, trunk, next_segment, catalog, restorable, predecessor, earlier_tips } =
            resumption;
        let lost = catalog.newest.filter(|newest| restorable != Some(newest.time));
        let lost_since = lost.and_then(|_| restorable.or(oldest_kept(&catalog, settings.keep)));
        let mut agent = Self {
            announced_version: map.cluster_version,
            settings,
            map,
            timeline,
            trunk,
            ending: None,
            now,
            wall: Timestamp::default(),
            started: now,
            last_ticket: random.into(),
            effects: Vec::new(),
            survey: None,
            next_survey: now,
            confirmed: VecDeque::new(),
            doubtful: VecDeque::new(),
            last_point: now,
            last_partial: now,
            stored_partial: None,
            unconfirmed: None,
            sources: Vec::new(),
            log_reads: BTreeMap::new(),
            new_base: None,
            piece_bytes: bases::PIECE_BYTES_MIN,
            answered: BTreeMap::new(),
            games: Games::after(catalog.newest.or(predecessor).map(|it| it.game_versions[1])),
            last_command: 0,
            next_segment,
            logs: Vec::new(),
            log_bytes: 0,
            unannounced: None,
            stored: catalog.clone(),
            restorable,
            predecessor,
            earlier_tips,
            lost_since,
            catalog,
            segments: VecDeque::new(),
            unstored_bytes: 0,
            losses: Vec::new(),
            store_trouble: None,
            failed_looks: Default::default(),
            failed_tidyings: Default::default(),
            failed_expiries: Default::default(),
            earlier_timelines: 0,
            unchecked_after: None,
        };
        if agent.catalog.bases.is_empty() && agent.catalog.newest.is_none() {
            agent.catalog.break_log();
        }
        agent.grow_to(agent.map.placements.len().max(agent.catalog.tips.len()));
        agent.games.meet(&agent.map);
        agent.store_games();
        if agent.catalog.bases.is_empty() && agent.catalog.newest.is_some() {
            // Otherwise the store would seem to need mending for as long as the new base takes.
            agent.seal(None);
        }
        agent
    }

    /// How the backup stood when this agent last stored a segment, for [`Agent::succeed`].
    pub fn legacy(&self) -> Legacy {
        let oldest = oldest_kept(&self.stored, self.settings.keep);
        Legacy { timeline: self.timeline, oldest, gap_count: self.stored.gap_count }
    }

    /// Tells a new agent what the one before it had stored. A store that has been emptied no longer says what it has lost.
    pub fn succeed(&mut self, earlier: Legacy) {
        let is_missed = earlier.timeline == self.timeline || self.predecessor.is_none();
        if let (None, Some(oldest), true) = (self.catalog.newest, earlier.oldest, is_missed) {
            self.lost_since = Some(oldest);
            (self.catalog.gap_count, self.stored.gap_count) = (earlier.gap_count, earlier.gap_count);
        }
    }

    /// Records older points that the store has lost or damaged as a gap, unless that has been done. It replaces the gaps
    /// that it overlaps.
    pub fn note_loss(&mut self, loss: Loss) {
        let (catalog, after) = (&mut self.catalog, loss.after);
        let Some(from) = loss.began(catalog, self.settings.keep).filter(|from| *from < after) else { return };
        let holds_it = |gap: &Gap| gap.from <= from && gap.to >= after;
        if let Some((_, found)) = self.losses.iter_mut().find(|(gap, _)| holds_it(gap)) {
            return *found = self.wall;
        }
        if catalog.gaps.iter().any(holds_it) || self.lost_since.is_some() {
            return;
        }
        self.losses.push((Gap { from, to: after }, self.wall));
        let overlapping = catalog.gaps.extract_if(.., |gap| gap.from < after && gap.to > from);
        let join = |all: Gap, gap: Gap| Gap { from: all.from.min(gap.from), to: all.to.max(gap.to) };
        let joined = overlapping.fold(Gap { from, to: after }, join);
        catalog.gaps.insert(catalog.gaps.partition_point(|gap| gap.to <= joined.to), joined);
        catalog.gap_count += 1;
        let (from, to) = (crate::show_time(from), crate::show_time(after));
        tracing::error!(
            "objects are damaged or have gone from the store: no moment between {from} and {to} can be restored"
        );
    }

    /// The newest map that the agent has. The driver needs it for the nodes' addresses.
    pub fn map(&self) -> &Map {
        &self.map
    }

    /// The timeline that it writes.
    pub fn timeline(&self) -> TimelineId {
        self.timeline
    }

    /// The timeline that the nodes name. The one that it writes is that or a branch of it.
    pub fn trunk(&self) -> TimelineId {
        self.trunk
    }

    /// Whether every shard has shown that it has all that its timeline held. Until then that may be another world's.
    pub fn may_delete(&self) -> bool {
        self.ending.is_none() && self.sources.iter().all(|source| source.has_stored_log)
    }

    /// Says why it has finished, once all that it had for the store is there.
    pub fn ending(&self) -> Option<&Ending> {
        self.ending.as_ref().filter(|_| self.unstored_bytes == 0 && self.effects.is_empty())
    }

    /// Takes a message from a node.
    pub fn on_message(&mut self, now: Moment, from: Peer, message: Message) {
        self.now = now;
        let (Peer::Node(node), None) = (from, &self.ending) else { return };
        if let Message::Response { ticket, .. } = message {
            // A survey may be answered again after later requests.
            let last = self.answered.entry(node).or_default();
            *last = ticket.max(*last);
        }
        match message {
            Message::Map(update) => self.on_map(update),
            Message::Response { response: Response::Commands(commands), .. } => self.on_commands(commands),
            Message::Response { ticket, response: Response::Backup(response) } => match response {
                BackupResponse::Survey(answer) => {
                    if let Some(survey) = self.survey.as_mut().filter(|survey| survey.ticket == ticket) {
                        survey.take(node, *answer, self.trunk);
                    }
                }
                BackupResponse::Logs(pages) => self.on_logs(node, ticket, pages),
                BackupResponse::Snapshot(page) => self.on_snapshot(ticket, page),
                BackupResponse::Game(game) => self.games.on_answer(ticket, game),
                BackupResponse::Staged(_) | BackupResponse::Storing | BackupResponse::SurveyWithEnds(..) => {}
            },
            _ => {}
        }
    }

    /// Part of a large message has come from a node. A node answers in order, so its later answers are behind that.
    pub fn on_receiving(&mut self, now: Moment, node: NodeId) {
        let (answered, deadline) = (self.answered.get(&node).copied().unwrap_or(0), now + ANSWER_WITHIN);
        if let Some(read) = self.log_reads.get_mut(&node).filter(|read| read.ticket > answered) {
            read.deadline = deadline;
        }
        self.new_base.iter_mut().for_each(|new| new.wait_for(node, answered, deadline));
        self.games.wait_for(node, answered, deadline);
    }

    /// An upload is durable.
    pub fn on_uploaded(&mut self, upload: Upload) {
        self.unstored_bytes -= upload.object.bytes();
        self.store_trouble = None;
        match upload.object {
            Object::Commands(_) | Object::Diverged(_) => {}
            Object::Snapshot(base, shard, _) => self.on_snapshot_stored(base.id, shard),
            Object::Game(name, _) => self.games.on_stored(name),
            Object::Segment(_, segment, partial) => {
                let earlier = self.stored_partial.filter(|_| segment.point.is_none());
                self.stored_partial = partial.map(|it| it.point.time).or(earlier);
                self.unannounced = segment.point.as_ref().map(|point| point.time).or(self.unannounced);
                if upload.is_announced {
                    self.stored = segment.catalog.clone();
                    self.restorable = self.unannounced.take().or(self.restorable);
                }
                self.segments.pop_front();
                self.segments.front().cloned().into_iter().for_each(|next| self.hand_to_driver(next));
            }
        }
    }

    /// An attempt at an upload has failed, and the driver will make another. Operators are told why.
    pub fn on_upload_failed(&mut self, why: String) {
        self.store_trouble = Some(why);
    }

    /// A look at what the newest moment rests on has ended. If two in a row fail, a restore may fail too. Operators are then
    /// told why, and no moment since the first counts until a look succeeds.
    pub fn on_looked(&mut self, failure: Option<String>) {
        if self.failed_looks.0 == 0 {
            self.unchecked_after = self.restorable;
        }
        count_failure(&mut self.failed_looks, failure);
    }

    /// An attempt to delete what has expired has ended. Operators are told if two in a row fail.
    pub fn on_expired(&mut self, failure: Option<String>) {
        count_failure(&mut self.failed_expiries, failure);
    }

    /// A look at the older moments has found so many earlier timelines, or has failed. Operators are told if two in a row fail.
    pub fn on_tidied(&mut self, found: Result<usize, String>) {
        self.earlier_timelines = *found.as_ref().unwrap_or(&self.earlier_timelines);
        count_failure(&mut self.failed_tidyings, found.err());
    }

    /// Does what is due, and returns when it next has something to do. Call it after any input.
    pub fn poll(&mut self, now: Moment, wall: Timestamp) -> Moment {
        (self.now, self.wall) = (now, wall);
        self.complete_base();
        self.conclude_survey();
        if self.ending.is_some() {
            return now + ANSWER_WITHIN;
        }
        self.store_games();
        self.seal_points();
        self.seal_partial_point();
        let is_survey_due = self.survey.is_none() && now >= self.next_survey;
        // Otherwise a small buffer would fill with logs that are not yet on their way to the store.
        let is_full = self.log_bytes >= SEGMENT_BYTES.min(self.settings.buffer_bytes / 4);
        if is_full || is_survey_due && !self.logs.is_empty() {
            self.seal(None);
        }
        if is_survey_due {
            self.next_survey = now + self.settings.interval;
            self.begin_survey(None);
        }
        self.read_snapshots();
        let is_busy = self.read_logs() || self.new_base.is_some() || self.games.is_asking();
        let next = self.survey.as_ref().map_or(self.next_survey, |it| it.deadline.min(it.ask_again));
        if is_busy { next.min(now + RETRY_AFTER) } else { next }
    }

    /// What the driver is to do.
    pub fn effects(&mut self) -> std::vec::Drain<'_, Effect> {
        self.effects.drain(..)
    }

    /// How the backup stood at the last poll. Only what is in the store counts, and only while that can be checked.
    pub fn status(&self) -> BackupStatus {
        let newest = if self.failed_looks.0 > 1 { self.unchecked_after } else { self.restorable };
        let failed_upkeep = [&self.failed_looks, &self.failed_tidyings].into_iter().find(|it| it.0 > 1);
        let age = newest.map_or(self.now - self.started, |time| self.wall - time);
        let first_base =
            self.new_base.as_ref().filter(|_| self.catalog.bases.is_empty()).map(NewBase::progress);
        let others = self.stored_partial.map(crate::show_time);
        let others = others.map(|time| format!(", but the other shards' play is stored up to {time}"));
        let others = others.unwrap_or_default();
        let trouble = (self.store_trouble.clone())
            .or(self
                .unconfirmed
                .map(|shard| format!("no writer of shard {shard} answers with a majority{others}")))
            .or(first_base
                .map(|(stored, all)| format!("the first snapshots are being stored ({stored} of {all})")))
            .or((self.segments.len() > 2).then(|| "the store is slow".to_owned()))
            .or(failed_upkeep.map(|(_, why)| format!("it cannot be checked: {why}")));
        let (gaps, gap_count) = (self.stored.gaps.clone(), self.stored.gap_count);
        let (location, age_limit) =
            (self.settings.location.clone().unwrap_or_default(), self.settings.age_limit());
        BackupStatus {
            location,
            newest,
            age,
            age_limit,
            gaps,
            gap_count,
            trouble,
            cannot_expire: (self.failed_expiries.0 > 1).then(|| self.failed_expiries.1.clone()),
            earlier_timelines: self.earlier_timelines,
            release: Release::running(),
        }
    }

    /// Whether the store is failing or slow to take what the agent has for it. A new agent would not have that.
    pub fn is_behind(&self) -> bool {
        self.store_trouble.is_some() || self.segments.len() > 2
    }

    /// Whether the last survey missed the writer of some shard.
    pub fn misses_a_writer(&self) -> bool {
        self.unconfirmed.is_some()
    }

    /// How many bytes are waiting for the store.
    pub fn buffered_bytes(&self) -> usize {
        self.unstored_bytes + self.log_bytes
    }

    fn has_room(&self) -> bool {
        self.buffered_bytes() < self.settings.buffer_bytes
    }

    fn next_ticket(&mut self) -> u64 {
        self.last_ticket += 1;
        self.last_ticket
    }

    /// Sends an order under a new ticket, and returns that.
    fn order(&mut self, node: NodeId, order: BackupOrder) -> u64 {
        let ticket = self.next_ticket();
        self.effects.push(Effect::Send(node, Message::Order { ticket, order: Order::Backup(order) }));
        ticket
    }

    fn upload(&mut self, object: Object) {
        self.unstored_bytes += object.bytes();
        if let Object::Segment(..) = object {
            self.segments.push_back(object.clone());
            if self.segments.len() > 1 {
                return;
            }
        }
        self.hand_to_driver(object);
    }

    /// Call it before the agent is given a message that was sent at this version.
    pub fn set_announced_version(&mut self, version: ClusterVersion) {
        self.announced_version = version;
    }

    fn cluster_version(&self) -> ClusterVersion {
        self.announced_version.max(self.map.cluster_version)
    }

    fn hand_to_driver(&mut self, object: Object) {
        let (cluster, timeline) = (self.catalog.world.history, self.timeline);
        let (cluster_version, is_last) = (self.cluster_version(), self.segments.len() == 1);
        let is_announced =
            matches!(object, Object::Segment(number, ..) if is_last || number % ANNOUNCE_EVERY == 0);
        let upload = Upload { cluster, cluster_version, timeline, object, is_announced };
        self.effects.push(Effect::Upload(upload));
    }

    /// A shard that is added to the world begins empty, so it needs no snapshot before the next base.
    fn grow_to(&mut self, shard_count: usize) {
        let has_base = !self.catalog.bases.is_empty() || self.new_base.is_some();
        self.catalog.tips.resize(shard_count, has_base.then(Tip::default));
        let known = self.sources.len();
        self.sources.resize_with(shard_count, Source::default);
        let added = self.earlier_tips.iter().any(Option::is_some).then(Tip::default);
        for index in (known..shard_count).filter(|index| self.catalog.tips[*index].is_none()) {
            self.sources[index].earlier_tip = self.earlier_tips.get(index).copied().unwrap_or(added);
        }
    }

    fn on_map(&mut self, update: MapUpdate) {
        match update {
            MapUpdate::Whole(map) if map.world.history == self.map.world.history => {
                if map.version > self.map.version {
                    self.map = *map;
                }
            }
            MapUpdate::Deltas(deltas) => {
                for delta in deltas {
                    self.map.apply(&delta);
                    self.games.meet(&self.map);
                }
            }
            _ => return,
        }
        self.games.meet(&self.map);
        self.store_games();
    }

    fn begin_survey(&mut self, first: Option<Confirmed>) {
        let status = self.settings.location.is_some().then(|| self.status());
        let (ticket, order) = (self.next_ticket(), Order::Backup(BackupOrder::Survey(status)));
        for node in self.map.nodes.keys() {
            self.effects.push(Effect::Send(*node, Message::Order { ticket, order: order.clone() }));
        }
        let known = |(copied, source): (&Option<Tip>, &Source)| {
            [copied.unwrap_or_default(), source.committed, source.snapshot.unwrap_or(source.committed)]
        };
        self.survey = Some(OpenSurvey {
            ticket,
            began: self.now,
            deadline: self.now + SURVEY_WITHIN,
            segment: self.next_segment,
            issuers: self.map.issuers,
            bases: self.catalog.bases.clone(),
            without_snapshot: self.shards_without_snapshot(),
            known: self.catalog.tips.iter().zip(&self.sources).map(known).collect(),
            answers: BTreeMap::new(),
            confirmed: BTreeMap::new(),
            ask_again: self.now + ASK_AGAIN_AFTER,
            has_news: false,
            strangers: BTreeMap::new(),
            first,
        });
    }

    /// Ends the survey once it has confirmed every shard, or has no more answers to wait for.
    ///
    /// In a large world some writer is always being moved. So it waits for the next writer of a shard that had one at the last
    /// survey, and only a longer absence puts a moment in doubt.
    fn conclude_survey(&mut self) {
        let Some(survey) = &mut self.survey else { return };
        let (is_late, is_time_to_ask) = (self.now >= survey.deadline, self.now >= survey.ask_again);
        if !std::mem::take(&mut survey.has_news) && !is_late && !is_time_to_ask {
            return;
        }
        let findings = survey.findings(self.sources.len());
        let unconfirmed = findings.iter().position(|finding| !finding.is_confirmed);
        let awaited =
            findings.iter().zip(&self.sources).filter(|(it, source)| !it.is_confirmed && source.had_writer);
        let holders = BTreeSet::from_iter(awaited.flat_map(|(it, _)| it.holders.iter().copied()));
        let has_all_answers = survey.answers.len() >= self.map.nodes.len() && holders.is_empty();
        if unconfirmed.is_some() && !is_late && !has_all_answers {
            if is_time_to_ask {
                survey.ask_again = self.now + ASK_AGAIN_AFTER;
                let again =
                    Message::Order { ticket: survey.ticket, order: Order::Backup(BackupOrder::Survey(None)) };
                self.effects.extend(holders.into_iter().map(|node| Effect::Send(node, again.clone())));
            }
            return;
        }
        let survey = self.survey.take().expect("it was there just now");
        if survey.has_left(self.trunk, &findings) {
            rare!("backup: the agent met a new timeline");
            return self.ending = Some(Ending::NewTimeline);
        }
        self.unconfirmed = unconfirmed.map(|index| ShardId(index as u16));
        self.catalog.minted = self.catalog.minted.max(survey.greatest(|it| it.minted));
        self.ask_for_map(&survey);
        self.ask_for_commands(&survey);
        self.grow_to(findings.len());
        let mut shards = findings.iter().zip(&survey.known);
        if let Some(index) = shards.position(|(it, known)| it.is_confirmed && is_undone(&it.committed, known))
        {
            return self.diverge(format!("shard {index} has lost transactions that it had committed"));
        }
        let ends: Vec<_> = findings.iter().map(|finding| finding.committed).collect();
        let limits: Vec<_> = findings.iter().map(|finding| finding.limit).collect();
        let doubts = Vec::from_iter((0..findings.len()).filter(|index| !findings[*index].is_confirmed));
        let (began, takeovers) = (survey.began, Vec::from_iter(findings.iter().map(|it| it.takeover)));
        let shards = self.sources.iter_mut().zip(&mut self.catalog.tips).zip(findings);
        for ((source, stored), finding) in shards {
            source.had_writer = finding.is_confirmed;
            if !finding.is_confirmed {
                // Other shards may have seen what these replicas have committed, and a partial point then needs it.
                let known =
                    stored.or(source.earlier_tip).map(|tip| tip.position.max(source.committed.position));
                if known.is_some_and(|known| known < finding.committed.position) {
                    (source.holders, source.committed) = (finding.holders, finding.committed);
                    source.is_in_doubt = true;
                }
                continue;
            }
            (source.holders, source.committed, source.is_in_doubt) =
                (finding.holders, finding.committed, false);
            if let Some(tip) = source.earlier_tip.take_if(|it| it.position >= finding.committed.position) {
                *stored = (tip == finding.committed).then_some(tip);
            }
            source.has_stored_log |= stored.is_none_or(|tip| tip == finding.committed);
        }
        if unconfirmed.is_some() {
            self.consider_base_for_partial_points();
            return self.keep_doubtful(survey, &ends, &limits, doubts);
        }
        self.consider_base();
        let game_version = survey.greatest(|it| it.game_version);
        self.note_findings(survey, &ends, &limits, doubts);
        self.resolve_doubts(began, &limits, &takeovers, game_version);
    }

    /// A shard that is confirmed where it was in doubt has committed nothing else meanwhile. Nor has one whose writer took
    /// over there after the moment. The nodes that did not answer may also have known of more shards, or of a later game.
    ///
    /// Nobody knows when the transactions were committed that a writer found beyond there. A moment after they ran has them
    /// all, and may then need their causes from anywhere in the logs so far.
    fn resolve_doubts(
        &mut self,
        survey_began: Moment,
        limits: &[Limit],
        takeovers: &[Option<Takeover>],
        game_version: u64,
    ) {
        let (now, tip) = (self.now, |it: &Limit| Tip::new(it.position, it.stamp));
        // A moment without a base can only be a partial one.
        for mut moment in self.doubtful.drain(..).filter(|it| !it.bases.is_empty()) {
            let is_same_world = (moment.ends.len(), moment.game_version) == (limits.len(), game_version);
            let resolve = |&index: &usize| {
                let takeover = takeovers.get(index).filter(|_| is_same_world)?;
                let (later, end) =
                    (takeover.filter(|it| moment.ended + it.age < survey_began), moment.ends[index]);
                let unchanged =
                    later.map(|it| it.last).into_iter().chain([limits[index]]).find(|it| tip(it) == end);
                let had_run = |it: &Takeover| {
                    it.last.position > end.position && now + LOGICAL_CLOCKS_AGREE <= moment.ended + it.ran_ago
                };
                Some((index, unchanged.or(later.filter(had_run).map(|it| it.last))?))
            };
            let Some(resolved) = moment.doubts.iter().map(resolve).collect::<Option<Vec<_>>>() else {
                continue;
            };
            if resolved.iter().any(|(index, limit)| tip(limit) != moment.ends[*index]) {
                rare!("backup: a moment was given the transactions that were in doubt");
                moment.limits = limits.to_vec();
            }
            for (index, limit) in resolved {
                (moment.ends[index], moment.limits[index]) = (tip(&limit), limit);
            }
            moment.doubts.clear();
            self.confirmed.push_back(moment);
        }
    }

    fn keep_doubtful(&mut self, survey: OpenSurvey, ends: &[Tip], limits: &[Limit], doubts: Vec<usize>) {
        let mut known = ends.to_vec();
        for &index in &doubts {
            let earlier = survey.known.get(index).into_iter().flatten().copied();
            let all = [ends[index]].into_iter().chain(earlier).chain([self.sources[index].committed]);
            known[index] = all.max_by_key(|tip| tip.position).unwrap_or_default();
        }
        let has_gone_back = known.iter().zip(&survey.known).any(|(now, before)| is_undone(now, before));
        if !has_gone_back {
            self.note_findings(survey, &known, limits, doubts);
        }
        self.doubtful.drain(..self.doubtful.len().saturating_sub(DOUBTFUL_MAX));
    }

    /// A first survey is followed by a second, and that completes a moment.
    fn note_findings(&mut self, mut survey: OpenSurvey, ends: &[Tip], limits: &[Limit], doubts: Vec<usize>) {
        let (time, limits) = (Timestamp(self.wall.0.next_multiple_of(1000)), limits.to_vec());
        if let Some(mut first) = survey.first.take() {
            first.doubts.extend(doubts);
            // The time is rounded up, and the next moment must have all that is committed until then.
            let ended = self.now + (time - self.wall);
            self.next_survey = self.next_survey.max(ended);
            let later_game_version = survey.greatest(|it| it.game_version);
            self.doubtful.push_back(Confirmed { time, ended, limits, later_game_version, ..first });
        } else if self.has_room() && survey.has_snapshots_beside(&doubts) {
            // If no node has answered, the moment is kept only if the game turns out to be the one that the agent knows.
            let heard = survey.answers.values().filter_map(|it| it.timeline.and(Some(it.game_version))).max();
            let (segment, game_version) = (survey.segment, heard.unwrap_or(self.map.game_version));
            let bases = survey.bases;
            self.begin_survey(Some(Confirmed {
                time,
                ended: self.now,
                segment,
                ends: ends.to_vec(),
                limits,
                bases,
                game_version,
                later_game_version: game_version,
                issuers: survey.issuers,
                doubts,
            }));
        }
    }

    fn ask_for_map(&mut self, survey: &OpenSurvey) {
        let have = self.map.version;
        let newest = survey.answers.iter().max_by_key(|(_, answer)| answer.map_version);
        if let Some((node, _)) = newest.filter(|(_, answer)| answer.map_version > have) {
            self.effects.push(Effect::Send(*node, Message::MapWanted { have }));
        }
    }

    fn ask_for_commands(&mut self, survey: &OpenSurvey) {
        if let Some((node, _)) = survey.answers.iter().find(|(_, it)| it.last_command > self.last_command) {
            self.order(*node, BackupOrder::ReadCommands(self.trunk, self.last_command));
        }
    }

    fn on_commands(&mut self, commands: Vec<Command>) {
        if let Some(last) = commands.last().filter(|last| last.map_version > self.last_command) {
            self.last_command = last.map_version;
            self.upload(Object::Commands(commands.into()));
        }
    }

    /// Makes a restore point of each survey whose successor's logs and game have been copied.
    fn seal_points(&mut self) {
        while let (Some(survey), Some(next)) = (self.confirmed.front(), self.confirmed.get(1)) {
            let limit = |shard: usize| survey.limits.get(shard).map(|it| it.position).unwrap_or_default();
            let is_copied =
                self.catalog.tips.iter().zip(&next.ends).enumerate().all(|(shard, (tip, end))| {
                    tip.is_some_and(|tip| tip.position >= end.position.max(limit(shard)))
                });
            let versions = [survey.game_version, next.game_version.max(survey.game_version)];
            // A point that needs a game which no node has any more is dropped. So is one that could need a game between its
            // two, because a later game in its place would be from after its time.
            if versions[1] > versions[0] + 1 || versions.iter().any(|it| self.games.is_missed(*it)) {
                self.confirmed.pop_front();
                continue;
            }
            let games = versions.map(|version| self.games.stored(version));
            let (true, [Some(first), Some(second)]) = (is_copied, games) else { return };
            let Confirmed { time, segment, ends, limits, bases, issuers, .. } =
                self.confirmed.pop_front().expect("it is there");
            let positions = ends.iter().map(|end| end.position).collect();
            let point = Point { time, surveyed_in: segment, positions, bases, games: [first, second] };
            self.seal(Some((point, limits, issuers)));
        }
    }

    /// Ends the segment that is being filled.
    fn seal(&mut self, point: Option<(Point, Vec<Limit>, Issuers)>) {
        self.seal_with(point, None);
    }

    fn seal_with(&mut self, point: Option<(Point, Vec<Limit>, Issuers)>, partial: Option<PartialPoint>) {
        let issuers = point.as_ref().map_or(self.map.issuers, |it| it.2.stricter(self.map.issuers));
        let (point, limits) = point.map(|(point, limits, _)| (point, limits)).unzip();
        if let Some(point) = &point {
            self.note_point(point);
        }
        let (logs, limits) = (std::mem::take(&mut self.logs), limits.unwrap_or_default());
        let segment = Segment {
            catalog: self.catalog.clone(),
            point,
            logs,
            limits,
            ticks_from: self.map.ticks_from,
            issuers,
            cluster_version: self.cluster_version(),
        };
        self.upload(Object::Segment(self.next_segment, Arc::new(segment), partial.map(Arc::new)));
        (self.next_segment, self.log_bytes) = (self.next_segment + 1, 0);
    }

    fn note_point(&mut self, point: &Point) {
        self.last_point = self.now;
        let reach = self.settings.gap_min();
        let (catalog, time) = (&mut self.catalog, point.time);
        let mut covered = catalog.newest.map_or(Duration::ZERO, |last| last.covered);
        let lost_since = self.lost_since.take();
        let after_gap = catalog
            .newest
            .or(self.predecessor)
            .filter(|last| time - last.time > last.reach)
            .map(|last| last.time);
        if let Some(from) = lost_since.or(after_gap) {
            rare!("backup: a gap was recorded");
            catalog.gaps.push(Gap { from, to: time });
            catalog.gap_count += 1;
            let (from, to) = (crate::show_time(from), crate::show_time(time));
            tracing::warn!("the backup has a gap: no moment between {from} and {to} can be restored");
        } else if let Some(last) = catalog.newest {
            covered += time - last.time;
        }
        // An earlier timeline may be kept for longer than this one, so a loss is listed by when it was found.
        catalog.gaps.retain(|gap| {
            let found = self.losses.iter().filter(|(loss, _)| gap.from <= loss.from && loss.to <= gap.to);
            time - found.map(|(_, found)| *found).fold(gap.to, Timestamp::max) <= self.settings.keep
        });
        catalog.gaps.drain(..catalog.gaps.len().saturating_sub(GAPS_LISTED));
        catalog.newest = Some(Landmark {
            segment: self.next_segment,
            time,
            reach,
            first_segment: point.bases[0].first_segment,
            game_versions: point.games.map(|game| game.version),
            covered,
        });
    }

    /// The stored log cannot be continued, so later points need a new base. Nothing shows any more that this world has the
    /// stored points' transactions, so a timeline that has any is closed. If another agent is writing it, that fails.
    fn start_over(&mut self, why: String) {
        tracing::error!("{why}: starting over with a snapshot of every shard");
        self.catalog.break_log();
        self.logs.clear();
        self.confirmed.clear();
        self.doubtful.clear();
        self.log_reads.clear();
        self.sources.fill_with(Source::default);
        (self.log_bytes, self.new_base, self.survey) = (0, None, None);
        if self.catalog.is_closed() {
            self.seal(None);
            self.ending = Some(Ending::NewBranch);
        }
    }

    /// Later moments would hide the lost transactions, and then make them expire. The note in the store outlasts the
    /// evidence in the nodes' logs.
    fn diverge(&mut self, why: String) {
        (self.ending, self.survey) = (Some(Ending::Diverged(Error::diverged(self.timeline, &why))), None);
        self.upload(Object::Diverged(why));
    }
}

/// Counts the failures in a row, and keeps the reason for the last.
fn count_failure(failures: &mut (usize, String), failure: Option<String>) {
    *failures = failure.map(|why| (failures.0 + 1, why)).unwrap_or_default();
}

/// Whether a log that ends at `now` has lost any of the tips that are known of it.
fn is_undone(now: &Tip, known: &[Tip; 3]) -> bool {
    known.iter().any(|known| now.position <= known.position && now != known)
}
