//! What a bot makes of what its core tells it: the entries in its diary, and the promises that it sees broken.

use super::Shared;
use super::bot::Bot;
use super::diary::{Ending, Interruption, Resume};
use super::line::NEVER;
use crate::scoreboard::Count;
use std::net::SocketAddr;
use std::rc::Rc;
use zonedb_checker::{self as checker, Promise};
use zonedb_client::{Disconnect, Event, Violation};
use zonedb_model::{Moment, Position, Row, RowId, ShardId};
use zonedb_protocol::Answer;

/// It is not known which acknowledged changes a bot covers. But it holds them all once its frontier is
/// past every acknowledgement, and has held them since the last frame that brought anything.
pub(super) struct Resuming {
    interruptions: Vec<Interruption>,
    /// By shard, as of its latest welcome.
    acknowledged: Option<Rc<[Position]>>,
    last_news: Option<Moment>,
}

impl Bot<'_> {
    pub(super) fn on_frame(&mut self, now: Moment, has_news: bool) {
        let frontier = self.core.frontier();
        if !self.noted.shards().eq(frontier.shards()) {
            let gone = self.diary.shards.iter_mut().filter(|(shard, _)| !frontier.contains(*shard));
            gone.for_each(|(_, span)| span.end = span.end.min(now));
            let new = frontier.shards().filter(|shard| !self.noted.contains(*shard));
            self.diary.shards.extend(new.map(|shard| (shard, now..NEVER)));
            self.noted.clone_from(frontier);
        }
        let Some(resuming) = &mut self.resuming else { return };
        if has_news || resuming.last_news.is_none() {
            resuming.last_news = Some(now);
        }
        if resuming.acknowledged.clone().is_some_and(|acknowledged| self.has_reached(&acknowledged)) {
            self.end_resume();
        }
    }

    pub(super) fn has_reached(&self, positions: &[Position]) -> bool {
        let reached = |(shard, position): (ShardId, Position)| {
            positions.get(usize::from(shard.0)).is_none_or(|wanted| position >= *wanted)
        };
        self.core.is_ready() && self.core.frontier().iter().all(reached)
    }

    pub(super) fn interrupt(&mut self, interruption: Interruption) {
        let mut interruptions = self.resuming.take().map_or_else(Vec::new, |resuming| resuming.interruptions);
        interruptions.push(interruption);
        self.resuming = Some(Resuming { interruptions, acknowledged: None, last_news: None });
    }

    fn end_resume(&mut self) {
        if let Some(Resuming { interruptions, last_news, .. }) = self.resuming.take() {
            self.diary.resumes.push(Resume { interruptions, caught_up: last_news });
        }
    }

    pub(super) fn on_event(&mut self, now: Moment, event: Event, shared: &mut Shared) {
        match event {
            Event::Answer { number, answer } => self.on_answer(now, number, answer, shared),
            Event::Connected => self.on_connected(now, shared),
            Event::Disconnected(why) => self.on_disconnected(now, &why, shared),
            Event::Ready(id) => {
                let watching = self.routine.watching.iter_mut().find(|watching| watching.id == id);
                self.diary.subscribes.extend(
                    watching.and_then(|watching| watching.asked.take()).map(|asked| (asked, Some(now))),
                );
            }
            Event::Reset(why) => {
                self.diary.resnapshots.push(now);
                shared.incident(now, format!("reset: {why:?}"));
            }
            Event::SubscriptionFailed { id, error } => {
                self.routine.on_failed(now, id);
                self.routine_due = now;
                shared.incident(now, format!("subscription failed: {error}"));
            }
            Event::Stopped(error) => shared.incident(now, format!("turned away for good: {error}")),
            Event::Violation(violation) => self.violated(violation, shared),
            Event::Queued(Some(_)) if self.is_waiting_to_log_in() => {
                let held = self.diary.calls.iter_mut().rev().take(self.core.unanswered_calls());
                held.filter(|call| call.answered.is_none()).for_each(|call| call.waited_to_log_in = true);
            }
            Event::Queued(None) if self.core.is_connected() => {
                shared.incident(now, "let in from the queue of logins")
            }
            Event::Queued(None) => shared.incident(now, "left the queue of logins without being let in"),
            Event::Stalled(shards) if !shards.is_empty() => shared.incident(now, "stream stalled on a shard"),
            _ => {}
        }
        if !self.counted_ready && self.core.is_connected() && self.core.is_ready() {
            self.counted_ready = true;
            shared.scoreboard.add(Count::Ready);
        }
    }

    fn on_answer(&mut self, now: Moment, number: u64, answer: Answer, shared: &mut Shared) {
        let call = &mut self.diary.calls[number as usize - 1];
        (call.ending, call.shard) = match &answer {
            Answer::Committed { shard, position, .. } => {
                shared.scoreboard.acknowledge(*shard, *position);
                shared.scoreboard.add(Count::Commits);
                (Ending::Committed, *shard)
            }
            Answer::Rejected { shard, .. } | Answer::Failed { shard, .. } => (Ending::Rejected, *shard),
            Answer::Refused(error) => {
                shared.incident(now, format!("call refused: {:?}", error.code));
                (Ending::Refused, call.shard)
            }
            Answer::Unknown => (Ending::Unknown, call.shard),
        };
        self.transcript.push(now, &checker::Event::Reported { number, answer });
    }

    pub(super) fn join_gateway(&mut self, now: Moment, shared: &mut Shared) {
        let Some(address) = self.address else { return };
        self.gateway = Some(address);
        self.diary.gateways.push((now, address));
        shared.add_clients(address, 1);
    }

    /// Returns the gateway that it had, if any.
    pub(super) fn leave_gateway(&mut self, shared: &mut Shared) -> Option<SocketAddr> {
        self.hand_in_gaps(shared);
        self.gateway.take().inspect(|gateway| shared.add_clients(*gateway, -1))
    }

    fn on_connected(&mut self, now: Moment, shared: &mut Shared) {
        self.join_gateway(now, shared);
        if let Some(resuming) = &mut self.resuming {
            resuming.acknowledged = Some(shared.acknowledged());
            if self.routine.watching.is_empty() {
                resuming.last_news = Some(now);
                self.end_resume();
            }
        }
    }

    fn on_disconnected(&mut self, now: Moment, why: &Disconnect, shared: &mut Shared) {
        shared.incident(
            now,
            match why {
                Disconnect::Asked => "connection ended: on purpose".to_owned(),
                Disconnect::Goodbye(error) => format!("connection ended: {error}"),
                other => format!("connection ended: {other:?}").to_lowercase(),
            },
        );
        let Some(gateway) = self.leave_gateway(shared) else { return };
        if *why != Disconnect::Asked {
            let redirected = *why == Disconnect::Redirected;
            self.interrupt(Interruption::Lost {
                gateway,
                last_heard: self.last_heard,
                // A silent connection stays open while its replacement is dialled.
                noticed: if self.suspected > self.last_heard { self.suspected } else { now },
                redirected,
            });
        }
    }

    fn hand_in_gaps(&mut self, shared: &mut Shared) {
        let gaps = std::mem::take(&mut self.gaps);
        self.last_frame = None;
        if let Some(gateway) = self.gateway.filter(|_| gaps.count > 0) {
            shared.tally.gaps.entry(gateway).or_default().add(gaps);
        }
    }

    pub(super) fn violated(&mut self, violation: Violation, shared: &mut Shared) {
        let (promise, row) = match violation {
            Violation::WentBack { .. } => (Promise::S1, None),
            Violation::OutOfOrder { row, .. } => (Promise::S1, Some(row)),
            Violation::ShardDropped(_) | Violation::Malformed => (Promise::S2, None),
            Violation::RowHeld(row) | Violation::RowLacked(row) => (Promise::S3, Some(row)),
            Violation::UnknownHandle => (Promise::S3, None),
            Violation::BadSection(_) => (Promise::S6, None),
        };
        self.report(promise, row, format!("the client's own check failed: {violation}"), shared);
    }

    fn report(&self, promise: Promise, row: Option<RowId>, what: String, shared: &mut Shared) {
        let (client, positions) = (Some(self.diary.member.key), self.core.frontier().iter().collect());
        shared.violation(checker::Violation { promise, client, row, positions, what });
    }

    /// Describes a stream that is still behind `due`.
    pub(super) fn describe_lag(&self, now: Moment, due: &[Position]) -> String {
        let (key, connected, ready) = (self.diary.member.key, self.core.is_connected(), self.core.is_ready());
        let positions = self.core.frontier().iter().map(|(shard, position)| {
            format!("{shard}@{position}/{}", due.get(usize::from(shard.0)).unwrap_or(&position))
        });
        format!(
            "client {key}, at/due {}, connected: {connected}, has every result: {ready}, last heard {:?} before",
            Vec::from_iter(positions).join(" "),
            now - self.last_heard
        )
    }

    /// `due` is what had been acknowledged, by shard, a while before the end. Returns whether its stream is behind that.
    pub fn finish(&mut self, now: Moment, due: &[Position], shared: &mut Shared) -> bool {
        let is_present = self.diary.absences.last().is_none_or(|absence| absence.end <= now);
        let is_behind = is_present && !self.has_reached(due);
        if is_present {
            let waiting = self.routine.watching.iter().filter_map(|watching| watching.asked);
            self.diary.subscribes.extend(waiting.map(|asked| (asked, None)));
            if is_behind {
                let (connected, ready) = (self.core.is_connected(), self.core.is_ready());
                let silence = now - self.last_heard;
                let what = format!(
                    "its stream never caught up (connected: {connected}, has every result: {ready}), last heard {silence:?} before"
                );
                self.report(Promise::L1, None, what, shared);
            }
        }
        self.hand_in_gaps(shared);
        self.resuming.iter_mut().for_each(|resuming| resuming.last_news = None);
        self.end_resume();
        if self.transcript.detail == checker::Detail::Everything {
            for (subscription, rows) in self.core.results() {
                let rows = rows.iter().map(|(id, cells)| Row { id, cells: cells.to_cells() });
                self.transcript.push(now, &checker::Event::Holds(subscription.id, rows.collect()));
            }
        }
        is_behind
    }
}
