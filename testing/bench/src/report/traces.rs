//! Joins each sampled view with the servers' marks, which splits its time into phases that add up to the whole.

use crate::measure::SampledView;
use crate::part::Footprint;
use crate::part::marks::{CallMark, CommitMark, FrameMark, Transaction};
use zonedb_model::FastMap;

/// Each ends where the next begins.
pub(super) const PHASES: [&str; 9] = [
    "bot to its gateway thread",
    "gateway to the writer",
    "wait to be run",
    "run and commit",
    "feed to the watcher's thread",
    "wait for other zones to close",
    "wait for the watcher to move",
    "wait for the watcher's turn",
    "gateway to the watching bot",
];

/// A process, by its index among the footprints, and perhaps one of its threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Place(pub usize, pub Option<u8>);

impl Place {
    pub(super) fn name(self, footprints: &[Footprint]) -> String {
        let name = &footprints[self.0].name;
        self.1.map_or_else(|| name.clone(), |thread| format!("{name}/{thread}"))
    }
}

pub(super) struct Trace {
    pub view: SampledView,
    /// In milliseconds, as is each phase.
    pub total: f64,
    pub phases: [f64; PHASES.len()],
    /// The server that each phase waits for most directly.
    pub places: [Place; PHASES.len()],
}

/// Of a transaction's marks, those that each view needs. Each has the index of its server.
#[derive(Default)]
struct Index<'a> {
    calls: FastMap<Transaction, (usize, &'a CallMark)>,
    commits: FastMap<Transaction, (usize, &'a CommitMark)>,
    frames: FastMap<(Transaction, u32), Vec<(usize, &'a FrameMark)>>,
    /// For each shard, the times at which it was seen to commit and where, in order.
    writers: FastMap<u16, Vec<(f32, usize)>>,
}

/// Views that lack a mark are left out.
pub(super) fn traces(views: &[SampledView], footprints: &[Footprint]) -> Vec<Trace> {
    let index = Index::new(views, footprints);
    views.iter().filter_map(|view| index.trace(view, footprints)).collect()
}

impl<'a> Index<'a> {
    fn new(views: &[SampledView], footprints: &'a [Footprint]) -> Self {
        let frames = views.iter().map(|view| ((view.transaction, view.watcher), Vec::new())).collect();
        let mut index = Self { frames, ..Self::default() };
        for (server, Footprint { marks, .. }) in footprints.iter().enumerate() {
            // A call that is sent again is answered with its first position, so the earliest marks are the true ones.
            for mark in &marks.calls {
                let known = index.calls.entry(mark.transaction).or_insert((server, mark));
                *known = if mark.taken < known.1.taken { (server, mark) } else { *known };
            }
            for mark in &marks.commits {
                let known = index.commits.entry(mark.transaction).or_insert((server, mark));
                *known = if mark.committed < known.1.committed { (server, mark) } else { *known };
                index.writers.entry(mark.transaction.0).or_default().push((mark.committed, server));
            }
            for mark in &marks.frames {
                index.frames.entry((mark.transaction, mark.watcher)).and_modify(|it| it.push((server, mark)));
            }
        }
        index.writers.values_mut().for_each(|times| times.sort_by(|a, b| a.0.total_cmp(&b.0)));
        index
    }

    fn trace(&self, view: &SampledView, footprints: &[Footprint]) -> Option<Trace> {
        let ((caller, call), (writer, commit)) =
            (*self.calls.get(&view.transaction)?, *self.commits.get(&view.transaction)?);
        // A frame that is lost with its gateway is made again by another.
        let frames = self.frames.get(&(view.transaction, view.watcher))?.iter();
        let (gateway, frame) = *frames.max_by(|a, b| a.1.made.total_cmp(&b.1.made))?;
        let ran = commit.read + view.ran_by_wall.saturating_sub(commit.read_by_wall) as f32 / 1e6;
        // A thread that the watcher has only just come to may have fetched its mirrors for it, which is part of the move.
        let (mirrored, closed, moved) = match frame.connected > commit.committed {
            true => (commit.committed, commit.committed, frame.connected.max(frame.closed)),
            false => (frame.mirrored, frame.closed, frame.closed),
        };
        let (applied, mut reached) = (view.applied?, view.scheduled);
        let ends = [
            call.taken,
            commit.read,
            ran.min(commit.committed),
            commit.committed,
            mirrored,
            closed,
            moved,
            frame.made,
            applied,
        ];
        // Clocks differ a little, and a follower's feed can be ahead of the writer's reply.
        let phases = ends.map(|end| {
            let end = end.max(reached).min(applied);
            f64::from(end - std::mem::replace(&mut reached, end)) * 1000.0
        });
        let (node, thread) = (Place(writer, None), Place(gateway, Some(frame.thread)));
        let closer = self.writer_of(frame.last_to_close, frame.closed).map_or(thread, |it| Place(it, None));
        let front = footprints.iter().position(|it| it.address.is_some() && it.address == view.front);
        let front = front.filter(|it| *it != gateway).map_or(thread, |it| Place(it, None));
        let places =
            [Place(caller, Some(call.thread)), node, node, node, thread, closer, thread, thread, front];
        Some(Trace { view: *view, total: phases.iter().sum(), phases, places })
    }

    /// The node that next committed in a shard, or else the last.
    fn writer_of(&self, shard: u16, at: f32) -> Option<usize> {
        let times = self.writers.get(&shard)?;
        times.get(times.partition_point(|(time, _)| *time < at)).or(times.last()).map(|(_, server)| *server)
    }
}

#[test]
fn each_phase_ends_at_its_mark_and_belongs_to_its_server() {
    use crate::trade::Trade::{Edge, Gateway, Node};
    let server = |trade, lines: &[&str]| {
        let mut footprint = Footprint::new(String::new(), trade);
        lines.iter().for_each(|line| footprint.marks.add(line, 0));
        footprint
    };
    let mut servers = [
        // The call is sent again later, and answered with the same position.
        server(Gateway, &["call 3 8 1 1000", "call 3 8 0 900000"]),
        server(Node, &["commit 3 8 3000 10000", "commit 3 8 901000 901000"]),
        server(Node, &["commit 4 16 0 20000"]),
        // Watcher 6 comes to this thread after the commit.
        server(Gateway, &["frame 3 8 2 5 4 15000 21000 0 29000", "frame 3 8 2 6 4 15000 21000 25000 29000"]),
        server(Edge, &[]),
    ];
    servers[4].address = Some(([127, 0, 0, 1], 1).into());
    let view = |watcher| SampledView {
        transaction: (3, 8),
        watcher,
        group: 0,
        front: servers[4].address,
        weight: 1,
        scheduled: 0.0,
        ran_by_wall: 6000,
        applied: Some(0.038),
        bots_delays: [0.0; 2],
    };
    let [stayed, moved] = &traces(&[5, 6, 7].map(view), &servers)[..] else {
        panic!("watcher 7 has no mark")
    };
    assert_eq!(stayed.phases.map(f64::round), [1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 0.0, 8.0, 9.0]);
    assert_eq!(moved.phases.map(f64::round), [1.0, 2.0, 3.0, 4.0, 0.0, 0.0, 15.0, 4.0, 9.0]);
    let (writer, thread) = (Place(1, None), Place(3, Some(2)));
    let places =
        [Place(0, Some(1)), writer, writer, writer, thread, Place(2, None), thread, thread, Place(4, None)];
    assert_eq!(stayed.places, places);
}
