//! Holds a run's frames against the definition.

use crate::definition::{self, Changes, Owed};
use crate::play::{Play, Received};
use crate::queries::Select;
use crate::truth::{Rows, Truth};
use crate::world::GRID;
use zonedb_model::Frontier;
use zonedb_protocol::{At, FRONTIER_TAG_BYTES, Op, Reset, SubscriptionId};

/// How much a run has put to the test.
#[derive(Debug, Default)]
pub struct Counts {
    pub frames: usize,
    pub changes: usize,
    pub entries_between_changes: usize,
    pub joining_shards: usize,
    pub whole_seals: usize,
    /// The frontiers that the client made up.
    pub refused_claims: usize,
}

fn require(holds: bool, what: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(what()) }
}

pub fn judge(play: &Play, counts: &mut Counts, is_verbose: bool) -> Result<(), String> {
    let truth = Truth::new(&play.world);
    for (index, received) in play.frames.iter().enumerate() {
        let (before, end) = (&received.before, received.end());
        let which = |what| {
            format!(
                "frame {index}, from {:?} to {end:?}, having seen {:?}: {what}",
                before.token.frontier, before.seen
            )
        };
        let reset = received.frame.reset;
        require(reset == before.has_lied().then_some(Reset::BadToken), || {
            which(format!("its reset is {reset:?}"))
        })?;
        counts.refused_claims += usize::from(before.has_lied());
        counts.whole_seals += usize::from(received.frame.seal.len() > FRONTIER_TAG_BYTES);
        ends_at_one_timestamp(&truth, &end, &play.world.heads()).map_err(which)?;
        let fresh = received.frame.sections.iter().filter(|it| it.fresh).map(|it| it.subscription);
        let ids = before.token.subscriptions.iter().map(|it| it.id).chain(fresh);
        for id in ids.filter(|id| !received.frame.ended.contains(id)) {
            let selects = play.selects(id);
            let sources = Vec::from_iter(selects.iter().map(Select::source));
            section(&truth, received, id, selects, counts)
                .inspect_err(|_| {
                    if is_verbose {
                        print_frame(&truth, received, id)
                    }
                })
                .map_err(|what| which(format!("{sources:?}: {what}")))?;
        }
        counts.frames += 1;
        counts.joining_shards += end.shards().filter(|shard| !before.token.frontier.contains(*shard)).count();
    }
    let held = &play.held.token;
    require(play.has_caught_up(), || format!("the client is left at {:?}", held.frontier))?;
    let results =
        |frontier| Vec::from_iter(play.wanted.iter().map(|id| result(&truth, play.selects(*id), frontier)));
    require(results(&held.frontier) == results(&play.world.heads()), || "the client never caught up".into())
}

/// Prints the rows at a frame's start, its transactions, and the ops of one section.
fn print_frame(truth: &Truth, received: &Received, id: SubscriptionId) {
    truth.state(&received.before.token.frontier).iter().for_each(|row| println!("start {row:?}"));
    for ((stamp, shard), position) in definition::transactions(truth, received) {
        truth
            .entry(shard, position)
            .changes
            .iter()
            .for_each(|it| println!("{} {shard}@{position} {it:?}", stamp.0));
    }
    let sections = received.frame.sections.iter().filter(|it| it.subscription == id);
    sections.flat_map(|it| it.ops.iter()).flatten().for_each(|op| println!("sent {op:?}"));
}

fn result(truth: &Truth, selects: &[Select], frontier: &Frontier) -> Rows {
    let state = truth.state(frontier);
    selects.iter().flat_map(|select| truth.result(select, &state, &state)).collect()
}

/// Applies a section as a client would, and compares each change and the final result.
fn section(
    truth: &Truth,
    received: &Received,
    id: SubscriptionId,
    selects: &[Select],
    counts: &mut Counts,
) -> Result<(), String> {
    let section = received.frame.sections.iter().find(|it| it.subscription == id);
    let live = if section.is_some_and(|it| it.fresh) { &[] } else { selects };
    let (mut owed, end) = (Changes::new(), received.end());
    for select in live {
        let (changes, reached) = definition::changes(truth, select, received);
        require(reached.iter().all(|shard| end.contains(*shard)), || format!("it reached {reached:?}"))?;
        owed.extend(changes);
    }
    let mut rows = result(truth, live, &received.before.token.frontier);
    let (mut sent, mut last, mut has_entered) = (Changes::new(), None, false);
    for op in section.iter().flat_map(|it| it.ops.iter()).map(Result::unwrap) {
        let (at, id, new) = match op {
            Op::Insert { at, id, cells } | Op::Event { at, id, cells } => {
                (Some(at), id, Some(cells.to_cells()))
            }
            Op::Update { at, id, cells } => (Some(at), id, rows.get(&id).map(|old| old.view().patch(cells))),
            Op::Remove { at, id } => (Some(at), id, None),
            Op::Enter { id, cells } => (None, id, Some(cells.to_cells())),
            Op::Leave { id } => (None, id, None),
        };
        let change = if let Op::Event { cells, .. } = op {
            Owed::Event(cells.to_cells())
        } else {
            let old = rows.remove(&id);
            require(old.is_none() == matches!(op, Op::Insert { .. } | Op::Enter { .. }), || {
                format!("{op:?} does not fit")
            })?;
            rows.extend(new.clone().map(|cells| (id, cells)));
            Owed::Change(old, new)
        };
        let Some(At { shard, position }) = at else {
            has_entered = true;
            continue;
        };
        counts.entries_between_changes += usize::from(std::mem::take(&mut has_entered));
        let time = Some(truth.time(shard, position));
        require(std::mem::replace(&mut last, time) <= time, || format!("{op:?} is out of order"))?;
        require(sent.insert((shard, position, id), change).is_none(), || format!("{op:?} came twice"))?;
    }
    for key in owed.keys().chain(sent.keys()) {
        let [owed, sent] = [&owed, &sent].map(|changes| changes.get(key));
        require(sent == owed, || format!("{key:?} came as {sent:?}, and should be {owed:?}"))?;
    }
    counts.changes += sent.len();
    let wanted = result(truth, selects, &received.frame.frontier);
    require(rows == wanted, || format!("the result is {rows:?}, and should be {wanted:?}"))
}

/// No zone of a frame's end lacks a transaction that is as early as one which it has. `heads` are those of the final logs.
fn ends_at_one_timestamp(truth: &Truth, end: &Frontier, heads: &Frontier) -> Result<(), String> {
    let zones = || end.iter().filter(|(shard, _)| *shard != GRID.shared_shard());
    let latest =
        zones().map(|(shard, position)| truth.entry(shard, position).stamp).max().unwrap_or_default();
    zones().filter(|(shard, position)| Some(*position) < heads.get(*shard)).try_for_each(
        |(shard, position)| {
            let lacked = truth.entry(shard, position.next()).stamp;
            require(latest < lacked, || {
                format!("shard {shard} stops short of {lacked:?}, though the frame goes on to {latest:?}")
            })
        },
    )
}
