//! The queries that have a limit, and those that read their keys from a column.

use super::flaws::{Fault, Flaw};
use crate::stream::Step;
use crate::truth::{Due, Held, Lens};
use crate::{Promise, Verdict};

/// R6. A result with a limit is the first rows of its order: none is missing, and none is left over.
pub fn r6_first_rows(step: &Step, flaws: &[Flaw], verdict: &mut Verdict) {
    step.report(Promise::R6, flaws, verdict, |flaw| {
        let what = match flaw.kind {
            Fault::Absent { .. } => "this row is within the limit, and the result lacks it",
            Fault::Extra => "this row is beyond the limit, or does not match",
            _ => return None,
        };
        lens_of(step, flaw)?.has_limit().then(|| what.into())
    });
}

/// R7. A query that a column aims shows only what the column names, at the timestamp of each change and at the frontier.
pub fn r7_access_follows_the_column(step: &Step, flaws: &[Flaw], verdict: &mut Verdict) {
    step.report(Promise::R7, flaws, verdict, |flaw| {
        let what = match flaw.kind {
            Fault::Wrong(_) => "a change came that the column does not give access to",
            Fault::Extra => "the result has a row that the column does not give access to",
            Fault::Lacked => "a row was named that the client had not been shown",
            _ => return None,
        };
        lens_of(step, flaw)?.reads_a_column().then(|| what.into())
    });
}

/// R7. A frame does not stop short of a column's change while it goes far beyond that change's timestamp in what the
/// column named. Only a feed that lags can excuse that, so this is judged where the record says that none does for long.
pub fn r7_one_timestamp(step: &Step, verdict: &mut Verdict) {
    let setting = &step.stream.history.setting;
    let (Some(patience), Some(cut)) = (setting.patience.filter(|_| setting.outages.is_empty()), step.to)
    else {
        return;
    };
    for part in step.parts.iter().filter(|part| !part.is_fresh()) {
        for (lens, query_binding) in part.watch.lenses().iter().zip(&part.query_bindings) {
            let changed = lens.columns_read(query_binding).filter_map(|(id, column)| {
                let Held { timeline, version } = cut.row(id)?;
                let mut later = timeline.versions_between(id, version.from, timeline.last());
                Some(
                    timeline
                        .stamp(later.find(|it| column.read(&it.cells) != column.read(&version.cells))?.from),
                )
            });
            let Some(overdue) = changed.min().map(|stamp| stamp.0 + patience.as_micros() as u64) else {
                continue;
            };
            let is_late = |due: &&Due| {
                lens.columns(due.id().table()).is_some() && cut.history.stamp(due.at()).0 > overdue
            };
            if let Some(due) = part.debt.iter().flat_map(|debt| debt.required()).find(is_late) {
                let what = "it has a change from long after a change of its column that it lacks";
                verdict.add(step.breaks(Promise::R7, what).row(due.id()).at(due.at()));
            }
        }
    }
}

/// The select that a flaw's row belongs to.
fn lens_of<'s>(step: &'s Step, flaw: &Flaw) -> Option<&'s Lens> {
    let (part, table) = (step.parts.iter().find(|part| part.id() == flaw.subscription)?, flaw.row?.table());
    part.watch.lenses().iter().find(|lens| lens.columns(table).is_some())
}
