//! Reads a selection whose binding stays as it is throughout the frame.

use super::super::binding::{Binding, Target};
use super::super::section::{Bindings, Change, Exceptions};
use super::others::{Others, Update};
use super::pass::Pass;
use super::window::Entry;
use crate::mirror::{self, Spot};
use crate::plan::Selection;
use smallvec::SmallVec;
use zonedb_model::planted::Bug;
use zonedb_model::rare;

impl Pass<'_, '_> {
    /// Lists the ops of a selection that is [`Kind::Bound`].
    #[inline(never)]
    pub(super) fn read_bound(&mut self, selection: &Selection, others: &Others, index: usize) -> Option<()> {
        let binding = &others.bindings[index];
        match &binding.target {
            Target::Nothing => {}
            Target::Keys(rows) => {
                for (index, Update { mark, event, .. }) in self.updates.iter().enumerate() {
                    if rows.binary_search(&mark.id).is_err() {
                        continue;
                    }
                    rare!("gateway: a group sends the update of a followed row");
                    let entry = self.window.len() + index;
                    if !selection.is_filtered && selection.whole_update(mark).is_some() {
                        self.sheet.copy_update(entry, mark.update()?);
                    } else {
                        let change = Change::new(selection, mark, event, |_, _| Some(true));
                        self.judge_bound(entry, selection, change, binding)?;
                    }
                }
            }
            &Target::Owner(owner) => {
                let home = others.zone_of(owner)?;
                let (spot, mut last) = (Spot::with(owner), None);
                for index in SmallVec::<[_; 8]>::from_iter(self.window.around_row(owner)) {
                    let Entry { mark, event, zone, .. } = self.window.entries[index];
                    let is_owned = (mark.from == spot || mark.to == spot) && selection.reads(mark.id);
                    if index >= self.first && is_owned && last.replace(index) != Some(index) {
                        let is_local = event.kind == mirror::Kind::Local && usize::from(zone) == home;
                        (is_local || event.kind == mirror::Kind::Emit).then_some(())?;
                        let change = Change::new(selection, mark, event, |_, _| Some(true));
                        self.judge_bound(index, selection, change, binding)?;
                    }
                }
            }
            Target::Area(region) => {
                if let (sight, true) = self.window.sight(selection) {
                    self.judge_area((selection, sight), region, binding)?;
                }
            }
            Target::Shared => unreachable!("a shape has only the selections that read zones"),
        }
        Some(())
    }

    /// Lists the op of a change by a binding that stays as it is. Fails if the change may move the last row of a limit.
    #[inline]
    pub(super) fn judge_bound(
        &mut self,
        entry: usize,
        selection: &Selection,
        change: Option<Change>,
        base: &Binding,
    ) -> Option<()> {
        if selection.limit.is_some()
            && change.as_ref().is_some_and(|it| base.is_disturbed_by(selection, it))
            && !Bug::GroupKeepsLastRow.is_planted()
        {
            rare!("gateway: a group leaves a list's new last row to its stream");
            return None;
        }
        let (bindings, exceptions) =
            (Bindings { base, before: base, after: base }, &mut Exceptions::default());
        self.judge(entry, selection, change.as_slice(), bindings, exceptions)?;
        debug_assert!(exceptions.len() == 0, "only a change of binding makes exceptions");
        Some(())
    }
}
