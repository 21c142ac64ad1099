//! The agent against three scripted nodes that hold one shard.

use super::*;
use crate::{Inspection, MemoryStore, Store};
use zonedb_format::backup::{LogPage, Piece, ReplicaSurvey, SnapshotPage, Survey, TimelineStart};
use zonedb_format::map::{Holds, Member, Placement, World};
use zonedb_model::{Grid, HistoryId, Position, ReplicaId, Stamp, codec};

const WRITER: NodeId = NodeId(1);
const TIMELINE: TimelineId = TimelineId(1);
const PAGE_BYTES: usize = 1000;

struct Rig {
    agent: Agent,
    store: MemoryStore,
    now: Moment,
    /// How many transactions the shard has, each of which fills a page, and how many of them it has trimmed.
    committed: u64,
    trimmed: u64,
    image: Bytes,
    page_bytes: usize,
    /// How many bytes a millisecond reach the agent from all nodes, and the answers that are on their way.
    speed: usize,
    answers: VecDeque<(usize, NodeId, Message)>,
    /// How long it takes to replace `newest`, and the upload that waits for that.
    replacing_takes: Duration,
    replacing: Option<(Moment, Upload)>,
}

fn tip(position: u64) -> Tip {
    Tip::new(Position(position), Stamp(position))
}

fn start_agent(settings: Settings, map: Map, store: &MemoryStore, now: Moment) -> Agent {
    let starts = vec![TimelineStart { id: TIMELINE, parent: TimelineId::NONE, floor: Stamp(0) }];
    let surveys = [Survey { timeline: Some(TIMELINE), starts, ..Survey::default() }];
    let resumption = Resumption::find(store, &map, &surveys, &mut Inspection::default()).unwrap().unwrap();
    Agent::new(settings, map, resumption, now, now.0 as u32)
}

impl Rig {
    /// It returns once there is a restore point.
    fn new(settings: Settings) -> Self {
        let grid = Grid { columns: 1, rows: 1, zone_mm: 1000 };
        let world = World { history: HistoryId(1), grid, replicas: 3, retention: Duration::from_secs(60) };
        let placement =
            Placement { replicas: Vec::new(), leaving: Vec::new(), newest: ReplicaId(3), writer: WRITER };
        let store = MemoryStore::default();
        let map = Map {
            version: 1,
            ticks_from: None,
            cluster_version: Default::default(),
            issuers: zonedb_format::map::Issuers::Settled,
            world,
            nodes: (1..=3).map(|id| (NodeId(id), Member::new("", "", Holds::Both))).collect(),
            gateways: BTreeMap::new(),
            directory: placement.clone(),
            placements: vec![placement],
            regions: BTreeMap::new(),
            game_version: 0,
            game: Arc::default(),
        };
        let agent = start_agent(settings, map, &store, Moment(0));
        let mut rig = Self {
            agent,
            store,
            now: Moment(0),
            committed: 0,
            trimmed: 0,
            image: Bytes::new(),
            page_bytes: PAGE_BYTES,
            speed: usize::MAX,
            answers: VecDeque::new(),
            replacing_takes: Duration::ZERO,
            replacing: None,
        };
        assert!(rig.catches_up_within(Duration::from_secs(5)));
        rig
    }

    fn answer(&self, node: NodeId, message: Message) -> Message {
        let Message::Order { ticket, order: Order::Backup(order) } = message else {
            return Message::Map(MapUpdate::Whole(self.agent.map().clone().into()));
        };
        let response = match order {
            BackupOrder::Survey(_) => {
                let quorums = Vec::from_iter((node == WRITER).then(|| [1, 2, 3].map(NodeId).to_vec()));
                let replica = ReplicaSurvey {
                    takeover: None,
                    shard: ShardId(0),
                    term: 1,
                    committed: Position(self.committed),
                    stamp: Stamp(self.committed),
                    quorums,
                };
                BackupResponse::Survey(Box::new(Survey {
                    map_version: 1,
                    timeline: Some(TIMELINE),
                    replicas: vec![replica],
                    ..Survey::default()
                }))
            }
            BackupOrder::ReadLogs(_, tips) => {
                let page = match tips[0].1.position.0 {
                    at if at < self.trimmed => LogPage::Lost,
                    at => LogPage::Batches { batches: vec![0; self.page_bytes].into(), tip: tip(at + 1) },
                };
                BackupResponse::Logs(vec![(ShardId(0), page)])
            }
            BackupOrder::ReadSnapshot { resume, limit, .. } => {
                let piece =
                    Piece::of(&self.image, resume.map_or(0, |(_, offset)| offset), limit.min(1 << 20));
                BackupResponse::Snapshot(SnapshotPage::Piece { id: 1, tip: tip(self.committed), piece })
            }
            other => panic!("the agent has sent {other:?}"),
        };
        Message::Response { ticket, response: Response::Backup(response) }
    }

    fn pass_answers(&mut self) {
        let mut room = self.speed;
        while let Some((bytes, node, answer)) = self.answers.pop_front() {
            if bytes > room {
                self.agent.on_receiving(self.now, node);
                return self.answers.push_front((bytes - room, node, answer));
            }
            room -= bytes;
            self.agent.on_message(self.now, Peer::Node(node), answer);
        }
    }

    /// Whether the present becomes restorable. Every answer and every upload takes a millisecond.
    fn catches_up_within(&mut self, limit: Duration) -> bool {
        let began = self.now;
        while self.now - began < limit {
            self.now = self.now + Duration::from_millis(1);
            self.agent.poll(self.now, Timestamp(self.now.0));
            for effect in self.agent.effects().collect::<Vec<_>>() {
                match effect {
                    Effect::Send(node, message) => {
                        let answer = self.answer(node, message);
                        self.answers.push_back((codec::encode(&answer).len(), node, answer));
                    }
                    Effect::Upload(upload) => {
                        let folder =
                            crate::store::Folder { root: &self.store, timeline: self.agent.timeline };
                        let newest = || folder.get(zonedb_format::backup::objects::NEWEST).unwrap();
                        let before = newest();
                        upload.store(&self.store).unwrap();
                        match newest() == before {
                            true => self.agent.on_uploaded(upload),
                            false => self.replacing = Some((self.now + self.replacing_takes, upload)),
                        }
                    }
                }
            }
            if let Some((_, upload)) = self.replacing.take_if(|(done, _)| *done <= self.now) {
                self.agent.on_uploaded(upload);
            }
            self.pass_answers();
            if self.agent.ending() == Some(&Ending::NewBranch) {
                self.agent =
                    start_agent(self.agent.settings.clone(), self.agent.map.clone(), &self.store, self.now);
            }
            if self.agent.status().newest > Some(Timestamp(began.0)) {
                return true;
            }
        }
        false
    }
}

#[test]
fn a_backlog_of_a_hundred_buffers_is_copied_as_fast_as_the_store_takes_it() {
    let mut rig = Rig::new(Settings { buffer_bytes: 10 * PAGE_BYTES, ..Settings::default() });
    rig.committed = 1000;
    assert!(rig.catches_up_within(Duration::from_secs(10)));
}

#[test]
fn frequent_surveys_do_not_keep_it_from_finding_that_every_replica_has_trimmed_its_log() {
    let mut rig = Rig::new(Settings { interval: RETRY_AFTER, ..Settings::default() });
    (rig.committed, rig.trimmed) = (10, 5);
    assert!(rig.catches_up_within(Duration::from_secs(1)));
}

#[test]
fn snapshots_come_over_a_slow_link_and_leave_room_for_surveys() {
    let mut rig = Rig::new(Settings { snapshot_every: Duration::from_secs(5), ..Settings::default() });
    (rig.image, rig.speed) = (vec![0; 6_000_000].into(), 200);
    while rig.agent.catalog.bases[0].bytes == 0 {
        assert!(rig.catches_up_within(Duration::from_secs(5)) && rig.now < Moment(60_000_000));
    }
}

#[test]
fn a_large_transaction_comes_over_a_slow_link() {
    let mut rig = Rig::new(Settings::default());
    (rig.committed, rig.page_bytes, rig.speed) = (1, 2_000_000, 200);
    assert!(rig.catches_up_within(Duration::from_secs(20)));
}

#[test]
fn a_backlog_is_worked_off_in_a_store_that_takes_one_write_a_second_to_a_name() {
    let mut rig = Rig::new(Settings::default());
    rig.replacing_takes = Duration::from_secs(60);
    assert!(!rig.catches_up_within(Duration::from_secs(60)));
    rig.replacing_takes = Duration::from_millis(1100);
    (0..10).for_each(|_| assert!(rig.catches_up_within(Duration::from_secs(10))));
}
