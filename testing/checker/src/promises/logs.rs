//! A shard's log, held against itself, its replicas' feed snapshots and the game's rules.

use crate::driftmere::{Driftmere, Effect, REJECTIONS};
use crate::truth::{Dependency, History, Kind, Reason, Timeline, digest};
use crate::{FeedSnapshot, Promise, Verdict, Violation};
use zonedb_format::leg::Leg;
use zonedb_format::log::{Cause, Change, Fate, RowMessage, Story, Transit, Txn};
use zonedb_format::request::Outcome;
use zonedb_model::{Cells, ColumnSet, FastMap, Place, Position, Row, RowId};

pub struct Transaction<'a> {
    pub history: &'a History,
    pub timeline: &'a Timeline,
    pub game: Option<&'a Driftmere<'a>>,
    pub position: Position,
    pub txn: Txn,
    pub story: Story,
}

/// A row's value before and after a transaction, wherever it went.
pub struct Rewrite<'a> {
    pub id: RowId,
    pub old: Option<&'a Cells>,
    pub new: Option<&'a Cells>,
}

impl Transaction<'_> {
    pub fn breaks(&self, promise: Promise, what: impl Into<String>) -> Violation {
        promise.broken(what).at(self.timeline.at(self.position))
    }

    pub fn before(&self, id: RowId) -> Option<&Cells> {
        self.timeline.resident(id, self.position.previous()).map(|version| &version.cells)
    }

    /// The rows whose values it changed. Merely travelling is not that.
    pub fn rewrites(&self) -> Vec<Rewrite<'_>> {
        let timeline = self.timeline;
        let edits =
            timeline.edits_between(self.position.previous(), self.position).map(|index| timeline.edit(index));
        let cells = |version: Option<u32>| version.map(|index| &timeline.version(index).cells);
        let made_here =
            edits.filter(|edit| !matches!(edit.kind, Kind::Arrive(_)) && !edit.altered.is_empty());
        made_here
            .map(|edit| Rewrite { id: edit.id, old: cells(edit.before()), new: cells(edit.after()) })
            .collect()
    }

    /// The row that it ran on, and the reason if the game said no.
    fn run(&self) -> Option<(RowId, Option<&str>)> {
        match &self.story.cause {
            Cause::Call { row, outcome: Outcome::Committed(_) | Outcome::Pending, .. }
            | Cause::Timer { row, .. } => Some((*row, None)),
            Cause::Call { row, outcome: Outcome::Rejected(reason), .. } => Some((*row, Some(reason))),
            Cause::Message { row_message, fate } if row_message.leg.runs_logic() => {
                let row = row_message.addressee();
                match fate {
                    Fate::Handled => Some((row, None)),
                    Fate::Returned { reason } | Fate::Dead { reason } => Some((row, Some(reason))),
                    Fate::Forwarded => None,
                }
            }
            _ => None,
        }
    }
}

/// C2. A position that was recorded twice, from two replicas or across a restart, has one content.
pub fn c2_one_history_in_logs(timeline: &Timeline, verdict: &mut Verdict) {
    let batches = &timeline.log.batches;
    if batches.windows(2).all(|pair| pair[0].last() < pair[1].first) {
        return;
    }
    let mut contents = FastMap::default();
    for batch in batches {
        for (position, content) in
            (batch.first.0..).zip(batch.txns().flatten().zip(batch.stories().flatten()))
        {
            let content = digest(&content);
            if *contents.entry(position).or_insert(content) != content {
                verdict.add(
                    Promise::C2.broken("a position has two contents").at(timeline.at(Position(position))),
                );
            }
        }
    }
}

/// C3. The log has no hole, and every later feed snapshot of the shard is what the log leads to.
pub fn c3_durable_in_feed_snapshots(timeline: &Timeline, verdict: &mut Verdict) {
    if timeline.log.batches.iter().any(|batch| batch.last() > timeline.last()) {
        verdict.add(
            Promise::C3.broken("the log has a hole, or is malformed").at(timeline.at(timeline.last().next())),
        );
    }
    let within_log = |feed_snapshot: &&FeedSnapshot| {
        (timeline.base..=timeline.last()).contains(&feed_snapshot.outline.position)
    };
    for FeedSnapshot { rows, outline } in timeline.log.later.iter().filter(within_log) {
        let standing = timeline
            .versions
            .iter()
            .filter(|version| (version.from..version.until).contains(&outline.position));
        let mut expected: FastMap<_, _> =
            standing.map(|version| ((version.id, version.bound()), &version.cells)).collect();
        let in_transit =
            outline.transits.iter().map(|transit| (&transit.row, Some((transit.to, transit.seq))));
        let shown = rows.iter().map(|row| (row, None)).chain(in_transit);
        let wrong: Vec<_> =
            shown.filter(|(row, bound)| expected.remove(&(row.id, *bound)) != Some(&row.cells)).collect();
        for id in wrong.iter().map(|(row, _)| row.id).chain(expected.keys().map(|(id, _)| *id)) {
            let differs = Promise::C3.broken("a replica's picture differs from its log");
            verdict.add(differs.row(id).at(timeline.at(outline.position)));
        }
    }
}

/// C4. A transaction has all the effects that the rules give it and no others, a rejected one has none,
/// and a row that leaves or is deleted takes its possessions with it. Those of a large owner that moves follow it,
/// and `c4_whole_owners` checks that no subscriber can tell.
pub fn c4_whole(transaction: &Transaction, verdict: &mut Verdict) {
    for change in &transaction.txn.changes {
        let (Change::Delete(row) | Change::Depart { transit: Transit { row, .. }, .. }) = change else {
            continue;
        };
        let possessions = transaction.timeline.owned_by(row.id);
        let mut left = possessions.filter(|version| version.is_resident_at(transaction.position));
        let carried =
            transaction.history.setting.carried_rows.filter(|_| matches!(change, Change::Depart { .. }));
        let first = left.next();
        if let Some(left) = first.filter(|_| carried.is_none_or(|most| left.count() < most)) {
            verdict.add(transaction.breaks(Promise::C4, "its owner went without it").row(left.id));
        }
    }
    let cause = &transaction.story.cause;
    let rejection = transaction.run().and_then(|(_, rejection)| rejection);
    let is_games = |row_message: &RowMessage| !row_message.is_returning();
    if rejection.is_some()
        && (!transaction.rewrites().is_empty() || new_row_messages(transaction).any(is_games))
    {
        verdict.add(transaction.breaks(Promise::C1, format!("{cause:?} was rejected, and had effects")));
    }
    let Some(game) = transaction.game.filter(|_| !matches!(cause, Cause::Load)) else { return };
    match (game.foresee(cause, &|id| transaction.before(id).cloned()), rejection) {
        (Some(effects), None) => compare(transaction, game, &effects, verdict),
        (None, None) => verdict.add(transaction.breaks(Promise::C1, format!("the rules reject {cause:?}"))),
        (Some(_), Some(reason)) if REJECTIONS.iter().any(|own| reason.contains(own)) => {
            verdict.add(transaction.breaks(Promise::C1, format!("the rules allow {cause:?}")));
        }
        _ => {}
    }
}

/// The messages that the transaction was the first to send.
pub fn new_row_messages<'a>(transaction: &'a Transaction) -> impl Iterator<Item = &'a RowMessage> {
    let row_messages = transaction.story.sent.iter().map(|sent| &sent.row_message);
    row_messages.filter(|row_message| {
        (row_message.id.shard, row_message.id.position) == (transaction.timeline.shard, transaction.position)
    })
}

fn compare(transaction: &Transaction, game: &Driftmere, effects: &[Effect], verdict: &mut Verdict) {
    let (mut rewrites, mut row_messages) =
        (transaction.rewrites(), new_row_messages(transaction).collect::<Vec<_>>());
    let cause = &transaction.story.cause;
    for effect in effects {
        let happened = match effect {
            Effect::Send { to, handler, args } => strike_off(&mut row_messages, |row_message| {
                row_message.to == *to
                    && row_message.handler == *handler
                    && same_arguments(&row_message.args, args)
            }),
            Effect::Set(id, column, value) => {
                let idle = transaction.before(*id).is_some_and(|old| game.read(*id, old, *column) == *value);
                strike_off(&mut rewrites, |rewrite| is_effect(game, effect, rewrite)) || idle
            }
            _ => strike_off(&mut rewrites, |rewrite| is_effect(game, effect, rewrite)),
        };
        if !happened {
            verdict.add(transaction.breaks(Promise::C4, format!("{cause:?} lacks its effect {effect:?}")));
        }
    }
    for Rewrite { id, old, new } in rewrites {
        let what = format!("{cause:?} took a row from {old:?} to {new:?}, against the rules");
        verdict.add(transaction.breaks(Promise::C4, what).row(id));
    }
    for row_message in row_messages {
        verdict.add(
            transaction.breaks(Promise::C4, format!("{cause:?} sent {row_message:?}, against the rules")),
        );
    }
}

fn strike_off<T>(list: &mut Vec<T>, wanted: impl Fn(&T) -> bool) -> bool {
    list.iter().position(wanted).map(|index| list.swap_remove(index)).is_some()
}

/// A whole number may stand for the same fraction.
fn same_arguments(one: &Cells, other: &Cells) -> bool {
    one.view().differences(other.view()).iter().all(|column| {
        let [one, other] = [one, other].map(|cells| cells.get(column).and_then(|value| value.as_number()));
        one.is_some() && one == other
    })
}

fn is_effect(game: &Driftmere, effect: &Effect, &Rewrite { id, old, new }: &Rewrite) -> bool {
    match (effect, old, new) {
        (Effect::Set(row, column, value), Some(old), Some(new)) => {
            let others = old.view().differences(new.view()) & !ColumnSet::of(*column);
            let unchanged = others.iter().all(|other| game.read(id, old, other) == game.read(id, new, other));
            *row == id && game.read(id, new, *column) == *value && unchanged
        }
        (Effect::Create(table, key, cells), None, Some(new)) => {
            let is_named = id.table() == *table && key.map_or(id.key().is_minted(), |key| key == id.key());
            is_named && cells.view().iter().all(|(column, value)| game.read(id, new, column) == value)
        }
        (Effect::Delete(row), Some(_), None) => *row == id,
        _ => false,
    }
}

/// C6. A transaction runs where its row is, or at the row's home if there is no such row. It changes only
/// rows that its shard holds, from the values that they have, and leaves each in the zone of its position.
pub fn c6_owned(transaction: &Transaction, verdict: &mut Verdict) {
    if let Some((row, _)) = transaction.run().filter(|(row, _)| transaction.before(*row).is_none()) {
        let is_call = match &transaction.story.cause {
            Cause::Message { row_message, .. } => matches!(row_message.leg, Leg::Request(_) | Leg::Reply(..)),
            cause => matches!(cause, Cause::Call { .. }),
        };
        let at_home = transaction.history.setting.home(row) == transaction.timeline.shard;
        if (is_call && !at_home) || lives_elsewhere(transaction, row) {
            let what = format!("{:?} ran in a shard that did not hold its row", transaction.story.cause);
            verdict.add(transaction.breaks(Promise::C6, what).row(row));
        }
    }
    for change in &transaction.txn.changes {
        if let Err((id, what)) = fits(transaction, change) {
            verdict.add(transaction.breaks(Promise::C6, what).row(id));
        }
    }
}

/// Whether the row was once in this shard, as every row was in its home, and is never deleted.
pub fn lives_elsewhere(transaction: &Transaction, row: RowId) -> bool {
    let life = transaction.history.life(row);
    let stamp = transaction.txn.stamp;
    let is_deleted = life
        .iter()
        .any(|held| held.version.ended_by().is_some_and(|edit| held.timeline.edit(edit).after().is_none()));
    let has_left =
        life.iter().any(|held| held.timeline.shard == transaction.timeline.shard && held.stamp() < stamp);
    transaction.history.is_whole() && has_left && !is_deleted
}

fn fits(transaction: &Transaction, change: &Change) -> Result<(), (RowId, &'static str)> {
    let here = transaction.timeline.shard;
    let (id, stood, shard) = match change {
        Change::Insert(Row { id, .. }) | Change::Arrive(Row { id, .. }) => {
            (*id, transaction.before(*id).is_none(), here)
        }
        Change::Delete(Row { id, cells }) => (*id, transaction.before(*id) == Some(cells), here),
        Change::Condemn(id) => (*id, transaction.before(*id).is_some(), here),
        Change::Purge(Row { id, cells }) => {
            let last = transaction.timeline.versions_of(*id).take_while(|it| it.from < transaction.position);
            let is_gone = transaction.before(*id).is_none();
            (*id, is_gone && last.last().is_none_or(|version| version.cells == *cells), here)
        }
        Change::Expect(_) | Change::Complete(_) | Change::Give(_) | Change::Land(_) => return Ok(()),
        Change::Update { id, old, new } => {
            let named = old.view().columns() | new.view().columns();
            (*id, transaction.before(*id).is_some_and(|cells| cells.view().only(named) == *old), here)
        }
        Change::Depart { transit, old } => {
            (transit.row.id, transaction.before(transit.row.id) == old.as_ref(), transit.to)
        }
        Change::Release(_) | Change::Emit(_) | Change::Tombstone(_) => return Ok(()),
    };
    if !stood {
        return Err((id, "a change does not start from the row that the shard held"));
    }
    let made = transaction
        .timeline
        .versions_between(id, transaction.position.previous(), transaction.position)
        .last();
    match made.map(|version| version.place()) {
        Some(Place::At(point)) if transaction.history.setting.grid.shard_at(point) != Some(shard) => {
            Err((id, "a row was put in a shard other than that of its position"))
        }
        Some(Place::In(room, _)) if transaction.history.setting.home(room) != shard => {
            Err((id, "a row was put in a shard other than that of its room"))
        }
        _ => Ok(()),
    }
}

/// R3 and R4. A log states what its arrivals and releases need. A restore makes its cut by that, and not by timestamps.
pub fn r3_r4_needs_are_stated(history: &History, timeline: &Timeline, verdict: &mut Verdict) {
    for Dependency { since, of, reason } in history.unstated_dependencies(timeline) {
        let (promise, row) = match *reason {
            Reason::Arrival(row) => (Promise::R3, row),
            Reason::Release(row) => (Promise::R4, row),
            _ => continue,
        };
        let what = format!("the log does not say that this needs {}@{}", of.shard, of.position);
        verdict.add(promise.broken(what).row(row).at(*since));
    }
}
