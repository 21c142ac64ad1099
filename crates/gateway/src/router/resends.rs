//! Calls that a client has sent before, on another connection, and that are owed their first answers (C5).
//!
//! Such a call is tried like any other. Where that would end in a refusal, an inquiry may take its place, which holds up no
//! later call.
//!
//! A client can have a thousand such calls, so those to one row are looked for one at a time. If one has not run, no later
//! one has.
//!
//! No client says that it is sending a call again, so the gateway goes by the call's birth. C8 has every attempt refused in
//! time if the call's shard had stopped two seconds before that. So an inquiry outlasts a stop only if that shard has answered
//! for this very row at about the birth. A refusal for load says nothing of the shard, so it is put off no longer than C8 allows.

use super::{Dispatch, Finished, GIVE_UP_AFTER, Refusal, RouteHint, Router};
use crate::client_id::ClientId;
use crate::context::Context;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::request::{Answer, Ask, Call, Function, RowsSent};
use zonedb_model::{Moment, RowId, Timestamp, rare};

/// A birth may be off by this much, since another gateway's clock has given it.
const BIRTH_ERROR: Duration = Duration::from_secs(1);

/// Whose inquiries go one at a time, for which row, and when they end in their refusals, if they only put those off.
pub type Line = (ClientId, RowId, Option<Moment>);

/// The inquiries that wait behind one that is under way, by their calls' numbers.
pub type Lookups = BTreeMap<u64, Lookup>;

pub struct Lookup {
    inquiry: Call,
    /// What the call is answered if it has not run.
    refusal: Refusal,
    since: Moment,
}

impl Lookup {
    fn end(self, client: ClientId, is_refused: bool) -> Finished {
        let result = if is_refused { Err(self.refusal) } else { Ok(Answer::Unknown) };
        Finished {
            client,
            ask: Ask::Call(self.inquiry),
            began: self.since,
            result,
            sent: RowsSent::Any,
            undeclined: 0,
        }
    }
}

impl Dispatch {
    /// Whether it is an inquiry that has put off a refusal for as long as it may.
    pub(super) fn is_late_look(&self, now: Moment) -> bool {
        !self.is_in_line && self.look_until.is_some_and(|until| now >= until)
    }
}

impl Router {
    /// Whether the shard that keeps a call waiting is known to have been running, with the call's row, at this birth.
    fn has_stopped_since(&self, cx: &Context, row: RowId, born: Timestamp) -> bool {
        let is_recent =
            |answered: Moment| answered > Moment(0) && cx.now - answered < cx.time() - born + BIRTH_ERROR;
        // A route that has had no answer is a guess, and one that has may since have led to another shard.
        self.routes.get(&row).is_some_and(|route| {
            route.lacks_writer
                && is_recent(route.answered)
                && self.shards_answered.get(usize::from(route.shard.0)).copied().is_some_and(is_recent)
        })
    }

    /// Whether an inquiry is to take the place of a dispatch that would end in this refusal.
    pub(super) fn is_spared(&self, cx: &Context, dispatch: &Dispatch, refusal: &Refusal) -> bool {
        let Some(until) = dispatch.look_until.filter(|_| dispatch.is_in_line) else { return false };
        match (&dispatch.ask, refusal) {
            (Ask::Call(call), Refusal::Unavailable) => self.has_stopped_since(cx, call.row, call.born),
            (_, Refusal::Overloaded | Refusal::Limit(_)) => cx.now < until,
            _ => false,
        }
    }

    /// Starts an inquiry about a call that may have run, and that gets this refusal if it has not. It joins no line, since
    /// later calls have gone ahead. With `until`, the call also gets the refusal if nothing has been found by then.
    pub fn start_lookup(
        &mut self,
        cx: &mut Context,
        client: ClientId,
        call: Call,
        refusal: Refusal,
        until: Option<Moment>,
    ) {
        rare!("gateway: a refused call's first answer is looked for");
        let inquiry = Call { name: Function::Inquiry, after: None, arrival: None, ..call };
        let (line, lookup) = ((client, inquiry.row, until), Lookup { inquiry, refusal, since: cx.now });
        match self.lookups.get_mut(&line) {
            Some(waiting) => {
                self.bytes += size_of::<Lookup>();
                // An edge may ask again before it has had its answer, and each question gets one.
                if let Some(earlier) = waiting.insert(lookup.inquiry.id.number, lookup) {
                    self.bytes -= size_of::<Lookup>();
                    self.finished.push_back(earlier.end(client, false));
                }
            }
            None => {
                self.lookups.insert(line, Lookups::new());
                self.send_lookup(cx, line, lookup);
            }
        }
    }

    fn send_lookup(
        &mut self,
        cx: &mut Context,
        (client, _, until): Line,
        Lookup { inquiry, refusal, since }: Lookup,
    ) {
        let serial = self.latest() + 1;
        self.begin(cx, (client, inquiry.row), RouteHint::default(), Ask::Call(inquiry), None, true);
        let dispatch = self.dispatch(serial);
        (dispatch.objection, dispatch.began, dispatch.look_until) = (Some(refusal), since, until);
    }

    /// The inquiry about this call has ended. It ends those that this settles or that are as late, and sends the next.
    pub(super) fn continue_lookups(&mut self, cx: &mut Context, line: Line, number: u64, has_not_run: bool) {
        let (client, mut waiting) = (line.0, self.lookups.remove(&line).unwrap_or_default());
        let count = waiting.len();
        let is_late = line.2.is_some_and(|until| cx.now >= until);
        if has_not_run || is_late {
            let first = if is_late { 0 } else { number };
            self.finished.extend(waiting.split_off(&first).into_values().map(|it| it.end(client, true)));
        }
        let mut next = waiting.pop_first();
        while let Some((_, late)) = next.take_if(|(_, it)| cx.now - it.since > GIVE_UP_AFTER) {
            self.finished.push_back(late.end(client, false));
            next = waiting.pop_first();
        }
        self.bytes -= (count - waiting.len()) * size_of::<Lookup>();
        if let Some((_, lookup)) = next {
            self.lookups.insert(line, waiting);
            self.send_lookup(cx, line, lookup);
        }
    }
}
