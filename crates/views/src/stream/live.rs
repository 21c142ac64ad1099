//! Writes the section of a query that has had its snapshot: its changes, and then the rows that enter and leave.

use super::area::{Lens, Reach, Region};
use super::draft::{Desk, Draft, Scans};
use super::follow::Anchor;
use super::nearest::Nearest;
use super::owned::Owner;
use super::references::Keyed;
use super::scan::{Scan, Turn};
use super::section::Section;
use super::shared_tables;
use super::survey::{Survey, index_of};
use super::top::Top;
use super::{Query, Request};
use crate::mirror::{Event, Kind};
use crate::plan::{Scope, Selection};
use crate::work::Step;
use smallvec::SmallVec;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, FastSet, RowId, rare};

/// Adds a live query's section to a draft, or begins it if its scans do not fit in this turn.
pub fn write_live<'a>(
    query: &mut Query,
    survey: &Survey<'a>,
    old_anchors: &[Anchor],
    draft: &mut Draft,
    desk: &mut Desk<'_, 'a>,
) {
    let (id, turn, room) = (query.subscription.id, desk.turn, draft.room(false, desk.request));
    if query.plan.is_fixed && !turn.is_reshaped() {
        let ops = desk.workbench.changes_of_fixed(&query.plan, &survey.start, &survey.end, room, turn.grid);
        return draft.add(id, false, ops, desk.request);
    }

    let mut section = Section::new(&mut desk.workbench.bytes, room);
    let mut reaches = std::mem::take(&mut query.reaches);
    let selections = query.plan.selections.iter().zip(&draft.next.of(query).selections);
    let mut lenses = SmallVec::<[_; 2]>::new();
    for ((selection, next), reach) in selections.clone().zip(&reaches) {
        let lens = Lens::new(selection, old_anchors, *reach, turn.grid);
        let is_disturbed = match lens {
            Some(lens) => lens.changes(&survey.start, &survey.end, &mut section),
            None if query.plan.is_shared() => {
                shared_tables::changes(selection, desk.turn, &survey.end, &mut section)
            }
            None => followed_changes(selection, next, survey, old_anchors, &mut section),
        };
        lenses.push((lens, is_disturbed));
    }
    section.end_changes();

    let mut scans = Scans::new();
    for (index, (selection, next)) in selections.enumerate() {
        let (lens, is_disturbed) = lenses[index];
        let mut aimer = Aimer { survey, turn, is_disturbed, index, scans: &mut scans };
        if let Some(old) = lens {
            draft.has_turned |= aimer.area(old, &mut reaches[index], &mut desk.workbench.near, desk.request);
        } else if query.plan.is_shared() {
            if let Some(limit) = selection.limit.as_ref().filter(|_| is_disturbed) {
                let none = Region::default();
                scans.push((index, Top::refill(limit, none, none, FastSet::default()).into()));
            }
        } else if selection.owner().or(next.owner()) != selection.lasting_owner(next) {
            aimer.other_owner(selection, next);
            (draft.may_shrink, draft.reads_start) = (true, true);
        } else if let Some(row) = selection.owner() {
            draft.may_shrink |= aimer.same_owner(Owner { row, selection }, &mut section);
        } else if is_disturbed || !std::ptr::eq(selection, next) {
            let old = Keyed { selection, anchors: old_anchors, cut: turn.start };
            let new = Keyed { selection: next, anchors: &survey.anchors, cut: turn.after };
            draft.cutoffs.push((id, index, new.write(Some(old), &mut section)));
        }
    }
    drop((section, lenses));
    query.reaches = reaches;
    draft.scan_if_time(query, scans, desk);
}

/// Aims one selection anew after its changes, and plans the scans for the rows that then enter and leave.
struct Aimer<'s, 'a> {
    survey: &'s Survey<'a>,
    turn: Turn<'s, 'a>,
    /// Its changes may have moved the end of a nearest K, or the cutoff of a limit.
    is_disturbed: bool,
    index: usize,
    scans: &'s mut Scans,
}

impl Aimer<'_, '_> {
    fn plan(&mut self, scans: impl IntoIterator<Item = Scan>) {
        self.scans.extend(scans.into_iter().map(|scan| (self.index, scan)));
    }

    /// Returns whether the area is known to have turned. A long search for a nearest K is left to a scan.
    #[inline]
    fn area(
        &mut self,
        old: Lens,
        reach: &mut Option<Reach>,
        near: &mut Vec<Reach>,
        request: &Request,
    ) -> bool {
        let (selection, Turn { after, grid, .. }, is_reshaped) =
            (old.selection, self.turn, self.turn.is_reshaped());
        let aim = |reach| Lens::new(selection, &self.survey.anchors, reach, grid).expect("it is by area");
        let mut new = aim(*reach);
        if selection.nearest().is_some() && (self.is_disturbed || is_reshaped || new.region != old.region) {
            let mut search = Nearest::new(aim(None), *reach, std::mem::take(near));
            loop {
                if request.is_overdue() {
                    self.plan([Scan::Nearest(search.into(), Some(old.region))]);
                    return false;
                }
                if search.step(selection, after, grid, Step::Lookup.within(request.longest_slice)) {
                    break;
                }
            }
            (*reach, *near) = (search.reach, search.near);
            new = aim(*reach);
        }
        self.plan(Scan::of_new_aim(new, old.region, self.is_disturbed, self.turn));
        is_reshaped || new.region != old.region
    }

    fn other_owner(&mut self, old: &Selection, new: &Selection) {
        rare!("gateway: a query turns to another owner");
        self.plan(old.owner().map(|owner| Scan::of_former_owner(old, owner)));
        self.plan(new.owner().map(|owner| Scan::of_owner(new, owner)));
    }

    /// Returns whether any of the owner's rows came with a shard that joined the frontier.
    #[inline]
    fn same_owner(&mut self, owner: Owner, section: &mut Section) -> bool {
        let (selection, Turn { before, after, .. }) = (owner.selection, self.turn);
        let brought = match self.turn.is_reshaped() {
            true => owner.brought_in(before, after, self.survey.belongings_of(selection)),
            false => Vec::new(),
        };
        if !brought.is_empty() {
            rare!("gateway: an owned row enters with its shard");
        }
        match &selection.limit {
            Some(limit) if self.is_disturbed || !brought.is_empty() => {
                let lacked = brought.iter().map(|(id, _)| *id).collect();
                self.plan([Top::refill(limit, Region::default(), Region::default(), lacked).into()]);
            }
            _ => {
                let passing = brought.iter().filter(|(id, cells)| selection.passes(*id, cells));
                passing.for_each(|(id, cells)| section.enter(selection, *id, cells));
            }
        }
        !brought.is_empty()
    }
}

/// Notes the changes of a selection by key or by owner, as far as it is still aimed at them when it has become `next`.
/// The survey has already found them. Returns whether a limit must be counted again.
fn followed_changes<'a>(
    selection: &Selection,
    next: &Selection,
    survey: &Survey<'a>,
    old_anchors: &[Anchor],
    section: &mut Section<'a, '_>,
) -> bool {
    let mut is_disturbed = false;
    let mut note = |event: &'a Event, was, is| {
        section.change(selection.columns(event.id), event, was, is);
        is_disturbed |= selection.moves_cutoff(event.id, was, is);
    };
    match &selection.scope {
        Scope::Keys(rows) => {
            let is_kept = |row: &&RowId| {
                matches!(&next.scope, Scope::Keys(kept) if std::ptr::eq(kept, rows) || kept.binary_search(row).is_ok())
                    && !next.has_lapsed(**row)
                    || Bug::ChangesOutlastAccess.is_planted()
            };
            let events =
                rows.iter().filter(is_kept).flat_map(|row| &survey.paths[index_of(old_anchors, *row)]);
            for event in events.filter(|event| !matches!(event.kind, Kind::Arrive { .. })) {
                let matches =
                    |cells: Option<&Cells>| cells.is_some_and(|cells| selection.passes(event.id, cells));
                note(event, matches(event.old()), matches(event.new.as_ref()));
            }
        }
        Scope::OwnedBy(row) => {
            let owner = Owner { row: *row, selection };
            for &(event, was_followed) in
                survey.belongings_of(selection).iter().flat_map(|belongings| &belongings.changes)
            {
                let matches = |cells: Option<&Cells>| {
                    cells.is_some_and(|cells| owner.owns(cells) && selection.passes(event.id, cells))
                };
                note(event, was_followed && matches(event.old()), matches(event.new.as_ref()));
            }
        }
        Scope::Within { .. } | Scope::Rect(_) | Scope::Shared(_) => {}
    }
    is_disturbed
}
