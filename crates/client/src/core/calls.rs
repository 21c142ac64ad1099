//! Calls from when they are made until their one answer.
//!
//! Every attempt at a call has the same number and `born`, and attempts go out in the order of their
//! numbers. A call ends as refused only if no attempt can have run (C1).
//!
//! No call is born before an earlier one that may yet run. A row that has forgotten the session runs only calls
//! born after all that it forgot, so this keeps their order (C5) whatever the clocks say. Once such a birth has been
//! refused as too far ahead, new calls wait for those that have it, or each would pass it on to the next.
//!
//! A row keeps a limited number of a session's outcomes, so only so many calls may follow an unanswered one. The
//! limit is counted for each row by itself, so that a stopped zone does not hold up the calls to other zones (L3).

use super::link::NEVER;
use super::loss_probe::LossProbe;
use super::renumber::Renumbering;
use super::{Config, Effect, Event, TooManyCalls};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, Frontier, Key, Moment, RowId, Timestamp, rare};
use zonedb_protocol::{Answer, CALL_WINDOW, Call, ClientMessage, Error, ErrorCode};

/// Births do not go back when the next gateway's clock is behind by less than this, or a row that has just
/// forgotten the session would not run them. Gateways take births from further ahead.
const CLOCKS_DIFFER_BY: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Calls {
    /// By number. Bounded by `Config::unanswered_limit`.
    unanswered: VecDeque<Unanswered>,
    /// For each row, the numbers of the calls that have been sent to it, from its oldest unanswered call on.
    /// Calls whose row cannot be told from the schema are under `None`.
    windows: BTreeMap<Option<RowId>, VecDeque<u64>>,
    last_number: u64,
    /// Those up to this number have been sent on the present connection.
    sent_through: u64,
    /// A gateway's clock, and when it read so.
    clock: Option<(Timestamp, Moment)>,
    last_born: Timestamp,
    /// The latest birth of any call that has ended as unknown.
    unknown_born: Timestamp,
    /// The last birth that a gateway has refused.
    refused_born: Timestamp,
    answered: Frontier,
    /// All the time that long messages have taken to arrive. It counts against no call.
    excused: Duration,
    /// When the latest part of an unfinished message came.
    last_part: Option<Moment>,
    probe: LossProbe,
}

struct Unanswered {
    number: u64,
    name: String,
    args: Cells,
    /// This and `row` are fixed when the call is first sent.
    born: Option<Timestamp>,
    row: Option<RowId>,
    attempts: u32,
    /// When its latest attempt was sent.
    sent: Moment,
    /// It is given up `Calls::excused` after this.
    expires: Moment,
}

impl Calls {
    pub fn len(&self) -> usize {
        self.unanswered.len()
    }

    pub fn answered(&self) -> &Frontier {
        &self.answered
    }

    pub fn forget_positions(&mut self) {
        self.answered = Frontier::default();
    }

    pub fn set_clock(&mut self, now: Moment, time: Timestamp) {
        self.clock = Some((time, now));
    }

    pub fn add(
        &mut self,
        now: Moment,
        name: String,
        args: Cells,
        config: &Config,
    ) -> Result<u64, TooManyCalls> {
        if self.unanswered.len() >= config.unanswered_limit {
            return Err(TooManyCalls);
        }
        self.last_number += 1;
        let counted = Moment(now.0.saturating_sub(self.excused.as_micros() as u64));
        let (number, expires) = (self.last_number, counted + config.call_limit);
        self.unanswered.push_back(Unanswered {
            number,
            name,
            args,
            born: None,
            row: None,
            attempts: 0,
            sent: now,
            expires,
        });
        Ok(number)
    }

    /// Sends the calls that this connection has not carried, in order, up to the first whose row's window is full.
    pub fn send(&mut self, now: Moment, schema: &Schema, caller: Key, effects: &mut VecDeque<Effect>) {
        let (Some((time, read_at)), Some(oldest)) = (self.clock, self.unanswered.front()) else { return };
        let oldest = oldest.number;
        let reckoned = time + (now - read_at);
        self.last_born = self.next_birth(reckoned);
        let awaits_earlier_birth = self.last_born == self.refused_born
            && self.last_born > self.unknown_born
            && self.last_born - reckoned >= CLOCKS_DIFFER_BY;
        let first = self.unanswered.partition_point(|call| call.number <= self.sent_through);
        for index in first..self.unanswered.len() {
            let call = &mut self.unanswered[index];
            let number = call.number;
            if call.born.is_none() {
                if awaits_earlier_birth {
                    return;
                }
                call.row =
                    schema.call_named(&call.name).and_then(|declared| declared.row(caller, &call.args));
                let window = self.windows.entry(call.row).or_default();
                if window.len() as u64 >= CALL_WINDOW {
                    return;
                }
                window.push_back(number);
            }
            // A call whose row is unknown may share a row with any other.
            let oldest_in = |row| self.windows.get(&row).and_then(VecDeque::front).copied().unwrap_or(number);
            let settled_below = call.row.map_or(oldest, |row| oldest_in(Some(row)).min(oldest_in(None)));
            self.sent_through = number;
            (call.attempts, call.sent) = (call.attempts + 1, now);
            effects.push_back(Effect::Send(ClientMessage::Call(Call {
                number,
                name: call.name.as_str().into(),
                args: call.args.clone(),
                settled_below,
                born: *call.born.get_or_insert(self.last_born),
            })));
        }
    }

    fn next_birth(&self, reckoned: Timestamp) -> Timestamp {
        if self.last_born - reckoned < CLOCKS_DIFFER_BY {
            return self.last_born.max(reckoned);
        }
        // Births rise along the queue, so the last that has one has the latest.
        let sent = self.unanswered.partition_point(|call| call.born.is_some());
        let pending = self.unanswered.range(..sent).next_back().and_then(|call| call.born);
        reckoned.max(self.unknown_born).max(pending.unwrap_or_default())
    }

    /// Reports a call that has been taken out of `unanswered`.
    fn end(&mut self, call: Unanswered, answer: Answer) -> Event {
        if let Some(window) = self.windows.get_mut(&call.row) {
            let is_answered =
                |number: &mut u64| self.unanswered.binary_search_by_key(number, |it| it.number).is_err();
            while window.pop_front_if(is_answered).is_some() {}
            if window.is_empty() {
                self.windows.remove(&call.row);
            }
        }
        if answer == Answer::Unknown {
            self.unknown_born = self.unknown_born.max(call.born.unwrap_or_default());
        }
        Event::Answer { number: call.number, answer }
    }

    pub fn on_answer(&mut self, now: Moment, number: u64, mut answer: Answer) -> Option<Event> {
        if let Some((shard, position)) = answer.position() {
            self.answered.raise(shard, position);
        }
        let index = self.unanswered.binary_search_by_key(&number, |call| call.number).ok()?;
        let call = self.unanswered.remove(index)?;
        self.probe.on_answer(now - call.sent);
        if matches!(&answer, Answer::Refused(why) if why.code == ErrorCode::Clock) {
            self.refused_born = call.born.unwrap_or_default();
        }
        // A refusal ends a call, so any earlier attempt went unanswered.
        if matches!(answer, Answer::Refused(_)) && call.attempts > 1 {
            rare!("client: refused after an unanswered attempt");
            answer = Answer::Unknown;
        }
        Some(self.end(call, answer))
    }

    pub fn on_disconnect(&mut self, resend: bool, events: &mut VecDeque<Event>) {
        (self.sent_through, self.last_part, self.probe) = Default::default();
        while let Some(call) = self.unanswered.pop_front_if(|call| !resend && call.attempts > 0) {
            events.push_back(self.end(call, Answer::Unknown));
        }
    }

    /// Ends every call. Those that were never sent are refused with `error`.
    pub fn abandon(&mut self, error: &Error, events: &mut VecDeque<Event>) {
        for call in std::mem::take(&mut self.unanswered) {
            let answer = match call.attempts {
                0 => Answer::Refused(error.clone()),
                _ => Answer::Unknown,
            };
            events.push_back(self.end(call, answer));
        }
    }

    /// Gives all arguments the ids of another history, and ends the calls that cannot have them with `error`.
    pub fn renumber(&mut self, renumbering: Renumbering, error: &Error, events: &mut VecDeque<Event>) {
        self.windows.clear();
        for mut call in std::mem::take(&mut self.unanswered) {
            let Some(args) = renumbering.call(&call.name, &call.args) else {
                let answer =
                    if call.attempts == 0 { Answer::Refused(error.clone()) } else { Answer::Unknown };
                events.push_back(self.end(call, answer));
                continue;
            };
            // Tables have other ids too, so the rows of the calls that have been sent are no longer known.
            (call.args, call.row) = (args, None);
            if call.attempts > 0 {
                self.windows.entry(None).or_default().push_back(call.number);
            }
            self.unanswered.push_back(call);
        }
    }

    pub fn on_received(&mut self, now: Moment, is_mid_message: bool) {
        if let Some(before) = std::mem::replace(&mut self.last_part, is_mid_message.then_some(now)) {
            self.excused += now - before;
        }
    }

    pub fn deadline(&self) -> Moment {
        self.unanswered.front().map_or(NEVER, |call| (call.expires + self.excused).min(self.ping_at()))
    }

    /// Only the last call that was sent needs a ping, and only if the server has answered all earlier ones.
    fn ping_at(&self) -> Moment {
        let call = self.unanswered.front().filter(|call| call.number == self.sent_through);
        call.and_then(|call| Some(call.sent + self.probe.wait()?)).unwrap_or(NEVER)
    }

    pub fn ping_if_late(&mut self, now: Moment, effects: &mut VecDeque<Effect>) {
        if self.ping_at() <= now {
            self.probe.on_ping();
            effects.push_back(Effect::Send(ClientMessage::Ping));
        }
    }

    pub fn expire(&mut self, now: Moment, events: &mut VecDeque<Event>) {
        while let Some(call) = self.unanswered.pop_front_if(|call| call.expires + self.excused <= now) {
            let answer = match call.attempts {
                0 => Answer::Refused(Error::new(ErrorCode::Unavailable, "no gateway could be reached")),
                _ => Answer::Unknown,
            };
            events.push_back(self.end(call, answer));
        }
    }
}
