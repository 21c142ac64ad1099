//! Applies a frame as a client would, and lists every way in which it differs from what was owed.
//!
//! Which promise a flaw breaks is for the promises' functions to say. After a flaw the cache is put right,
//! so that one wrong frame is not reported again in all that follow.

use crate::Counts;
use crate::stream::{Part, Presented, Step, Watch};
use crate::truth::{Cut, Debt, Due, Held, QueryBinding, Verb};
use zonedb_model::{Cells, CellsRef, ColumnSet, FastMap, FastSet, Frontier, Position, RowId, Stamp};
use zonedb_protocol::{At, Op, SubscriptionId};

#[derive(Debug)]
pub struct Flaw {
    pub subscription: SubscriptionId,
    pub row: Option<RowId>,
    pub at: Option<At>,
    pub kind: Fault,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    /// A change that was owed did not come. `in_part` if another of its transaction did.
    Missed {
        in_part: bool,
    },
    /// A section whose ops were not kept had this many changes, and not that many.
    Miscounted {
        sent: u32,
        owed: usize,
    },
    /// A change came that this frame, or an earlier one, had already covered.
    Repeated,
    /// A change came after a later one of its shard, or in a snapshot.
    OutOfOrder,
    /// A change came after another shard's that has a later timestamp.
    Overtaken,
    /// A change came after a later one of its row.
    Backwards,
    /// The log has no such change.
    Invented,
    /// A change came that does not match, or with the wrong content.
    Wrong(String),
    Malformed,
    /// An op was for a row that the client lacks.
    Lacked,
    /// An op added a row that the client has.
    Twice,
    /// A row left and entered again, though the client had it as it is and it had never been out of the result.
    Renewed,
    /// After the frame, the result lacks a true row. `moving` if that is in transit, or is followed.
    Absent {
        moving: bool,
    },
    /// After the frame, the result has a row that the true one has not.
    Extra,
    Stale(String),
}

/// Each row with the stamp of the transaction that made it so.
pub type Cache = FastMap<RowId, (Cells, Stamp)>;

#[derive(Default)]
pub struct Caches(pub FastMap<SubscriptionId, Cache>);

impl Caches {
    pub fn apply(&mut self, step: &Step, counts: &mut Counts) -> Vec<Flaw> {
        let mut flaws = Vec::new();
        self.0.retain(|id, _| step.parts.iter().any(|part| part.id() == *id));
        if matches!(step.stream.presented, Presented::Good { older: true } | Presented::Outdated) {
            self.0.clear();
        }
        for part in &step.parts {
            let debt = part.debt.as_ref().filter(|_| !part.is_fresh());
            let owed = debt.map(|debt| debt.dues.len());
            counts.changes += owed.unwrap_or(0) as u64;
            let mut reading = Reading { step, part, debt, flaws: &mut flaws, renewed: Vec::new() };
            if let Some(sent) = part.skimmed_changes {
                if let Some(owed) = owed.filter(|owed| *owed != sent as usize) {
                    reading.flaw(None, None, Fault::Miscounted { sent, owed });
                }
            } else if let Some(mut cache) = self.take(step, part) {
                reading.apply(&mut cache);
                if let Some(cut) = step.to {
                    reading.compare(&mut cache, cut, counts);
                }
                self.0.insert(part.id(), cache);
            }
        }
        flaws
    }

    /// A client that went back to an older token has the results that it had then: the true ones.
    fn take(&mut self, step: &Step, part: &Part) -> Option<Cache> {
        if part.is_fresh() {
            return Some(Cache::default());
        }
        self.0.remove(&part.id()).or_else(|| {
            let (watch, query_bindings) = step.stream.watches.get(&part.id())?;
            Some(true_rows(watch, query_bindings, step.stream.cut.as_ref()?).into_iter().map(entry).collect())
        })
    }
}

fn true_rows<'h>(
    watch: &Watch,
    query_bindings: &[QueryBinding],
    cut: &Cut<'h>,
) -> Vec<(Held<'h>, ColumnSet)> {
    let (mut all, mut rows) = (Vec::new(), Vec::new());
    for (lens, query_binding) in watch.lenses().iter().zip(query_bindings) {
        lens.rows(cut, query_binding, &mut rows);
        all.extend(
            rows.drain(..).map(|held| (held, lens.columns(held.version.id.table()).unwrap_or_default())),
        );
    }
    all
}

fn entry((held, columns): (Held, ColumnSet)) -> (RowId, (Cells, Stamp)) {
    (held.version.id, (held.version.cells.view().only(columns), held.stamp()))
}

fn is_part_of(whole: &Cells, columns: ColumnSet, part: CellsRef, scratch: &mut Vec<u8>) -> bool {
    scratch.clear();
    whole.view().pack_only(columns, scratch);
    scratch == part.bytes()
}

/// One section of one frame.
struct Reading<'r, 's, 'h> {
    step: &'r Step<'s, 'h>,
    part: &'r Part<'s, 'h>,
    /// `None` for a snapshot, and where the record does not reach.
    debt: Option<&'r Debt<'h>>,
    flaws: &'r mut Vec<Flaw>,
    /// The rows that have left and entered again with the same cells, each with the stamp of the copy that left.
    renewed: Vec<(RowId, Stamp)>,
}

impl<'h> Reading<'_, '_, 'h> {
    fn flaw(&mut self, row: Option<RowId>, at: Option<At>, kind: Fault) {
        self.flaws.push(Flaw { subscription: self.part.id(), row, at, kind });
    }

    fn apply(&mut self, cache: &mut Cache) {
        let dues = self.debt.map_or(&[][..], |debt| &debt.dues);
        let mut owed: FastMap<_, _> = dues.iter().map(|due| ((due.at(), due.id()), Some(due))).collect();
        let Ok(ops) = self.part.section.iter().flat_map(|it| it.ops.iter()).collect::<Result<Vec<_>, _>>()
        else {
            return self.flaw(None, None, Fault::Malformed);
        };
        let ops: Vec<_> = ops.into_iter().map(parts_of).collect();
        let changes_end = ops.iter().rposition(|(at, ..)| at.is_some()).map_or(0, |last| last + 1);
        let (mut reached, mut latest) = (Frontier::default(), None);
        let (mut entered, mut scratch) = (FastSet::default(), Vec::new());
        for (index, &(at, id, verb, cells)) in ops.iter().enumerate() {
            if let Some(at) = at {
                let time = Some((self.step.stream.history.stamp(at), at.shard));
                if self.part.is_fresh() || reached.get(at.shard) > Some(at.position) {
                    self.flaw(Some(id), Some(at), Fault::OutOfOrder);
                } else if self.debt.is_some() && time < latest {
                    self.flaw(Some(id), Some(at), Fault::Overtaken);
                }
                reached.raise(at.shard, at.position);
                latest = latest.max(time);
                let fault = match owed.get_mut(&(at, id)).map(Option::take) {
                    Some(Some(due)) => self.mismatch(due, verb, cells, cache, &mut scratch),
                    Some(None) => Some(Fault::Repeated),
                    None => self.debt.map(|_| self.not_owed(at, id)),
                };
                fault.into_iter().for_each(|fault| self.flaw(Some(id), Some(at), fault));
            } else {
                // Between changes, a row enters only for its own change, and leaves only to enter or be inserted.
                let next = ops.get(index + 1).filter(|next| next.1 == id);
                let is_needed = next.is_some_and(|next| (next.2 == Verb::Insert) == (verb == Verb::Remove));
                if index < changes_end && !is_needed {
                    self.flaw(Some(id), None, Fault::Wrong("it entered or left too early".into()));
                } else if index >= changes_end && verb == Verb::Insert {
                    entered.insert(id);
                } else if entered.contains(&id) {
                    self.flaw(Some(id), None, Fault::Wrong("it entered only to leave".into()));
                }
                if let (Verb::Remove, Some(&(None, _, _, Some(again))), Some((had, stamp))) =
                    (verb, next, cache.get(&id))
                    && had.view().bytes() == again.bytes()
                {
                    self.renewed.push((id, *stamp));
                }
            }
            self.change(cache, at, id, verb, cells);
        }
        for due in dues.iter().filter(|due| owed[&(due.at(), due.id())].is_some()) {
            // That explains why the row was stale at its next change.
            self.flaws.retain(|flaw| flaw.row != Some(due.id()) || !matches!(flaw.kind, Fault::Stale(_)));
            let in_part = owed.iter().any(|((at, _), still_owed)| *at == due.at() && still_owed.is_none());
            self.flaw(Some(due.id()), Some(due.at()), Fault::Missed { in_part });
            if self.flaws.len() > 100 {
                break;
            }
        }
    }

    /// Holds a change against the one that was owed, and the client's copy of its row against the row's old value.
    fn mismatch(
        &mut self,
        due: &Due,
        verb: Verb,
        cells: Option<CellsRef>,
        cache: &Cache,
        scratch: &mut Vec<u8>,
    ) -> Option<Fault> {
        let (owed_verb, new) = (due.verb, due.new_version().map(|version| &version.cells));
        let columns = due.columns();
        if verb != owed_verb
            || cells.is_some_and(|cells| new.is_none_or(|new| !is_part_of(new, columns, cells, scratch)))
        {
            let owed = new.map(|cells| cells.view().only(columns));
            return Some(Fault::Wrong(format!(
                "it came as {verb:?} {cells:?}, and should be {owed_verb:?} {owed:?}"
            )));
        }
        let (old, (had, _)) = due.old_version().zip(cache.get(&due.id())).filter(|_| verb != Verb::Insert)?;
        self.judge_renewal(due.id(), due.timeline.stamp(old.from));
        (!is_part_of(&old.cells, due.shown, had.view(), scratch)).then(|| {
            Fault::Stale(format!(
                "before a change it is {had:?}, and should be {:?}",
                old.cells.view().only(due.shown)
            ))
        })
    }

    /// A row may come again as it was if a column has dropped it, or if it may have changed while it was out of the
    /// result. `stamp` is that of the version which has entered.
    fn judge_renewal(&mut self, id: RowId, stamp: Stamp) {
        let Some((_, had)) = self.renewed.extract_if(.., |(other, _)| *other == id).last() else { return };
        let may_be_dropped = |debt: &Debt| debt.has_dropped_a_name && !debt.always_named.contains(&id);
        if self.debt.is_some_and(|debt| !(may_be_dropped(debt) || debt.was_rebound && had != stamp)) {
            self.flaw(Some(id), None, Fault::Renewed);
        }
    }

    fn change(&mut self, cache: &mut Cache, at: Option<At>, id: RowId, verb: Verb, cells: Option<CellsRef>) {
        let stamp = at.map_or(Stamp(0), |at| self.step.stream.history.stamp(at));
        let old = match (verb, cells, cache.get_mut(&id)) {
            (Verb::Event, ..) => return,
            (Verb::Update, Some(patch), Some(row)) => {
                Some(std::mem::replace(row, (row.0.view().patch(patch), stamp)))
            }
            (Verb::Insert, Some(cells), _) => cache.insert(id, (cells.to_cells(), stamp)),
            _ => cache.remove(&id),
        };
        if old.is_some() == (verb == Verb::Insert) {
            self.flaw(Some(id), at, if old.is_some() { Fault::Twice } else { Fault::Lacked });
        }
        if old.is_some_and(|(_, had)| Stamp(0) < stamp && stamp < had) {
            self.flaw(Some(id), at, Fault::Backwards);
        }
    }

    fn not_owed(&self, at: At, id: RowId) -> Fault {
        let stream = self.step.stream;
        let is_logged = stream.history.timeline(at.shard).is_some_and(|timeline| {
            let before = Position(at.position.0.saturating_sub(1));
            timeline.edits_between(before, at.position).any(|index| timeline.edit(index).id == id)
        });
        match stream.frontier.get(at.shard) {
            Some(had) if at.position <= had => Fault::Repeated,
            _ if is_logged => Fault::Wrong("it was not owed".into()),
            _ => Fault::Invented,
        }
    }

    fn compare(&mut self, cache: &mut Cache, cut: &Cut<'h>, counts: &mut Counts) {
        let rows = true_rows(&self.part.watch, &self.part.query_bindings, cut);
        let (flaws_before, mut found, mut scratch) = (self.flaws.len(), 0, Vec::new());
        for (held, columns) in &rows {
            let (id, in_transit) = (held.version.id, held.version.bound().is_some());
            counts.rows_in_transit += u64::from(in_transit);
            let Some((cells, stamp)) = cache.get_mut(&id) else {
                let followed =
                    self.part.debt.iter().flat_map(|debt| &debt.followed).any(|held| held.version.id == id);
                self.flaw(Some(id), Some(held.at()), Fault::Absent { moving: in_transit || followed });
                continue;
            };
            found += 1;
            *stamp = held.stamp();
            self.judge_renewal(id, *stamp);
            if !is_part_of(&held.version.cells, *columns, cells.view(), &mut scratch) {
                let what =
                    format!("it is {cells:?}, and should be {:?}", held.version.cells.view().only(*columns));
                self.flaw(Some(id), Some(held.at()), Fault::Stale(what));
            }
        }
        counts.rows += rows.len() as u64;
        if found < cache.len() || self.flaws.len() > flaws_before {
            let shown = std::mem::replace(cache, rows.into_iter().map(entry).collect());
            shown
                .keys()
                .filter(|id| !cache.contains_key(id))
                .for_each(|id| self.flaw(Some(*id), None, Fault::Extra));
        }
    }
}

fn parts_of(op: Op<'_>) -> (Option<At>, RowId, Verb, Option<CellsRef<'_>>) {
    match op {
        Op::Insert { at, id, cells } => (Some(at), id, Verb::Insert, Some(cells)),
        Op::Update { at, id, cells } => (Some(at), id, Verb::Update, Some(cells)),
        Op::Remove { at, id } => (Some(at), id, Verb::Remove, None),
        Op::Enter { id, cells } => (None, id, Verb::Insert, Some(cells)),
        Op::Event { at, id, cells } => (Some(at), id, Verb::Event, Some(cells)),
        Op::Leave { id } => (None, id, Verb::Remove, None),
    }
}
