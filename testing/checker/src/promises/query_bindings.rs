//! The queries that have a limit, and those that read a column.

use super::flaws::{Fault, Flaw};
use crate::stream::Step;
use crate::truth::Lens;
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

/// The select that a flaw's row belongs to.
fn lens_of<'s>(step: &'s Step, flaw: &Flaw) -> Option<&'s Lens> {
    let (part, table) = (step.parts.iter().find(|part| part.id() == flaw.subscription)?, flaw.row?.table());
    part.watch.lenses().iter().find(|lens| lens.columns(table).is_some())
}
