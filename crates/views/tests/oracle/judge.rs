//! Holds a run's frames against the definition.

use crate::definition::{self, Changes, Joining, Owed};
use crate::play::{Play, Received};
use crate::queries::{Centre, Scope, Select};
use crate::truth::{Rows, Truth};
use crate::world::GRID;
use zonedb_format::log::Change;
use zonedb_model::{Frontier, Position};
use zonedb_protocol::{At, FRONTIER_TAG_BYTES, Op, Reset, SubscriptionId};

/// How much a run has put to the test.
#[derive(Debug, Default)]
pub struct Counts {
    pub frames: usize,
    pub changes: usize,
    /// The changes that depend on when a joining shard begins to count.
    pub optional_changes: usize,
    pub entries_between_changes: usize,
    pub joining_shards: usize,
    pub whole_seals: usize,
    /// What became of the frontiers that the client made up.
    pub refused_claims: usize,
    pub accepted_claims: usize,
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
        let is_refused = before.has_lied && received.frame.reset == Some(Reset::BadToken);
        require(received.frame.reset.is_none() || is_refused, || {
            which(format!("{:?}", received.frame.reset))
        })?;
        counts.refused_claims += usize::from(is_refused);
        counts.accepted_claims += usize::from(before.has_lied && !is_refused);
        counts.whole_seals += usize::from(received.frame.seal.len() > FRONTIER_TAG_BYTES);
        let live = before.token.subscriptions.iter().filter(|it| !received.frame.ended.contains(&it.id));
        let live = Vec::from_iter(live.flat_map(|it| play.selects(it.id)));
        ends_at_one_timestamp(&truth, received, &live).map_err(which)?;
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
    let [(late, _), earlier @ ..] =
        [Joining::Latest, Joining::AtOnce, Joining::LatestWithoutLaterLife].map(|joining| {
            let (mut all, mut entered) = (Changes::new(), Vec::new());
            for select in live {
                let (changes, shards) = definition::changes(truth, select, received, joining);
                all.extend(changes);
                entered.extend(shards);
            }
            (all, entered)
        });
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
    let early_keys = earlier.iter().flat_map(|(early, _)| early.keys());
    for key @ (shard, position, _) in early_keys.chain(late.keys()).chain(sent.keys()) {
        let [late, sent] = [&late, &sent].map(|changes| changes.get(key));
        let is_optional = earlier.iter().any(|(early, entered)| {
            let is_new = received.before.seen.get(*shard) < Some(*position) || entered.contains(shard);
            early.get(key) != late && (late.is_some() || is_new)
        });
        require(is_optional || sent == late, || format!("{key:?} came as {sent:?}, and should be {late:?}"))?;
    }
    counts.changes += sent.len();
    counts.optional_changes +=
        earlier[0].0.iter().filter(|(key, change)| late.get(key) != Some(change)).count();
    let wanted = result(truth, selects, &received.frame.frontier);
    require(rows == wanted, || format!("the result is {rows:?}, and should be {wanted:?}"))
}

/// No shard stops short of a change that the gateway had heard, if the frame has a later change from another shard.
///
/// Unless a column aims some query, a snapshot or a joining shard may force some shards beyond that timestamp.
fn ends_at_one_timestamp(truth: &Truth, received: &Received, selects: &[&Select]) -> Result<(), String> {
    let (start, end) = (&received.before.token.frontier, received.end());
    let ops = received.frame.sections.iter().flat_map(|it| it.ops.iter()).map(Result::unwrap);
    let stamps = ops.filter_map(|op| match op {
        Op::Insert { at, .. } | Op::Update { at, .. } | Op::Remove { at, .. } | Op::Event { at, .. } => {
            Some(truth.entry(at.shard, at.position).stamp)
        }
        Op::Enter { .. } | Op::Leave { .. } => None,
    });
    let Some(latest) = stamps.max() else { return Ok(()) };
    let is_forced = received.frame.sections.iter().any(|it| it.fresh) || end.len() > start.len();
    let state = truth.state(&end);
    let columns_read = selects.iter().flat_map(|select| match &select.scope {
        Scope::Keys(keys) | Scope::OwnedBy(_, keys) => truth.named(keys, &state).1,
        _ => Vec::new(),
    });
    let columns_read = Vec::from_iter(columns_read);
    // A gateway's feed may leave out the other rows.
    let is_fed = |shard, id| {
        let is_area = |it: &&&Select| matches!(it.scope, Scope::Rect(min, _) | Scope::Around(Centre::Point(min), _) if GRID.shard_at(min) == Some(shard));
        columns_read.contains(&id) && state.contains_key(&id)
            || selects.iter().filter(is_area).any(|it| truth.reads(it, id))
    };
    for (shard, reached) in end.iter().filter(|_| !is_forced || !columns_read.is_empty()) {
        let heard = received.heard.get(shard).unwrap_or_default();
        let lacked = (reached.0 + 1..=heard.0).map(|position| truth.entry(shard, Position(position)));
        let mut changes = lacked.take_while(|it| it.stamp <= latest).flat_map(|it| &it.changes);
        if let Some(change) = changes.find(|it| matches!(it, Change::Update { id, .. } if is_fed(shard, *id)))
        {
            return Err(format!(
                "shard {shard} stops short of {change:?}, though the frame goes on to {latest:?}"
            ));
        }
    }
    Ok(())
}
