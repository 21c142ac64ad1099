//! Calls that a client has sent before, on another connection, and that are owed their first answers (C5).
//!
//! Such a call is tried like any other. Where that would end in a refusal, an inquiry takes its place, which is not refused
//! for load or for a stopped shard, and which holds up no later call.
//!
//! A client can have a thousand such calls, so those to one row are looked for one at a time. If one has not run, no later
//! one has.
//!
//! No client says that it is sending a call again, so the gateway goes by the call's birth. A client may also send a new
//! call ahead of its `Welcome`, and C8 has that refused if its shard had stopped two seconds earlier. So a call that was
//! born just before its connection is spared only if its shard was running then.

use super::{Dispatch, Finished, GIVE_UP_AFTER, Refusal, RouteHint, Router};
use crate::client_id::ClientId;
use crate::context::Context;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::request::{Answer, Ask, Call, Function, RowsSent};
use zonedb_model::{Moment, RowId, Timestamp, rare};

/// C8 has a call refused within this time, if its shard had been stopped for as long.
const C8_SPAN: Duration = Duration::from_secs(2);
/// A birth may be off by this much, since another gateway's clock has given it.
const BIRTH_ERROR: Duration = Duration::from_secs(1);

/// The inquiries that wait behind one that is under way, by their calls' numbers.
pub type Lookups = BTreeMap<u64, Lookup>;

pub struct Lookup {
    inquiry: Call,
    /// What the call is answered if it has not run.
    refusal: Refusal,
    since: Moment,
}

impl Lookup {
    fn end(self, client: ClientId, has_not_run: bool) -> Finished {
        let result = if has_not_run { Err(self.refusal) } else { Ok(Answer::Unknown) };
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

impl Router {
    /// Whether a call that was born before its connection, and that came at `came`, must outlast a stop of its shard.
    pub fn outlasts_stop(&self, cx: &Context, row: RowId, born: Timestamp, came: Moment) -> bool {
        let (age, shard) =
            (cx.time() - born, self.last_known_shard(row).unwrap_or(self.grid.home(row.key())));
        let before_birth = age + BIRTH_ERROR;
        let was_stopped = self.stuck_at(cx.now, row, before_birth).is_some()
            || cx.cluster.silence_of_majority(shard) > before_birth;
        let was_running = (self.shards_answered.get(usize::from(shard.0)))
            .is_some_and(|answered| *answered > Moment(0) && cx.now - *answered < before_birth);
        was_running || !was_stopped && age >= cx.now - came + C8_SPAN
    }

    /// Whether an inquiry is to take the place of a dispatch that would end in this refusal.
    pub(super) fn is_spared(&self, cx: &Context, dispatch: &Dispatch, refusal: &Refusal) -> bool {
        match (&dispatch.ask, refusal) {
            _ if !dispatch.is_resent => false,
            (Ask::Call(call), Refusal::Unavailable) => {
                self.outlasts_stop(cx, call.row, call.born, dispatch.began)
            }
            (_, Refusal::Overloaded | Refusal::Limit(_)) => true,
            _ => false,
        }
    }

    /// Starts an inquiry about a call that may have run, and that gets this refusal if it has not. It joins no line, since
    /// later calls have gone ahead.
    pub fn start_lookup(&mut self, cx: &mut Context, client: ClientId, call: Call, refusal: Refusal) {
        rare!("gateway: a refused call's first answer is looked for");
        let inquiry = Call { name: Function::Inquiry, after: None, arrival: None, ..call };
        let (line, lookup) = ((client, inquiry.row), Lookup { inquiry, refusal, since: cx.now });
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
                self.send_lookup(cx, client, lookup);
            }
        }
    }

    fn send_lookup(
        &mut self,
        cx: &mut Context,
        client: ClientId,
        Lookup { inquiry, refusal, since }: Lookup,
    ) {
        let serial = self.latest() + 1;
        self.begin(cx, (client, inquiry.row), RouteHint::default(), Ask::Call(inquiry), None, true);
        let dispatch = self.dispatch(serial);
        (dispatch.objection, dispatch.began) = (Some(refusal), since);
    }

    /// The inquiry about this call has ended. It ends those that this settles or that are as late, and sends the next.
    pub(super) fn continue_lookups(
        &mut self,
        cx: &mut Context,
        line: (ClientId, RowId),
        number: u64,
        has_not_run: bool,
    ) {
        let (client, mut waiting) = (line.0, self.lookups.remove(&line).unwrap_or_default());
        let count = waiting.len();
        if has_not_run {
            self.finished.extend(waiting.split_off(&number).into_values().map(|it| it.end(client, true)));
        }
        let mut next = waiting.pop_first();
        while let Some((_, late)) = next.take_if(|(_, it)| cx.now - it.since > GIVE_UP_AFTER) {
            self.finished.push_back(late.end(client, false));
            next = waiting.pop_first();
        }
        self.bytes -= (count - waiting.len()) * size_of::<Lookup>();
        if let Some((_, lookup)) = next {
            self.lookups.insert(line, waiting);
            self.send_lookup(cx, client, lookup);
        }
    }
}
