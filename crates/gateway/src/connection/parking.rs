//! A connection whose frames a [group](zonedb_views::stream::group) makes.
//!
//! Its usual turns then touch only its [`Parked`] record, and its stream's positions and its handles are there. Calls and
//! answers reach the connection through a [`Seat`]. [`Clients`](crate::clients::Clients) unparks it for any other use.
//! Every two seconds it has a *visit*, in which it is unparked for its upkeep, and is parked again.

use super::frames::{POSTPONED_ANSWERS_WAIT, Rhythm, UPKEEP_EVERY, give_up};
use super::resting::Rest;
use super::{Connection, Farewell};
use crate::client_id::ClientId;
use crate::context::{Context, Services};
use crate::effects::ConnectionId;
use crate::router::Finished;
use crate::scheduler::{Standing, State, place_in_sweep};
use std::mem::offset_of;
use std::time::Duration;
use zonedb_edge::Holding;
use zonedb_model::usage::Cost;
use zonedb_model::{EdgeId, Moment, Rect, ShardId, prefetch};
use zonedb_protocol::binary::WrittenFrame;
use zonedb_protocol::{Call, ClientMessage, Frame, ServerMessage};
use zonedb_views::stream::group::{Member, Travels};

/// While nothing calls for a connection's upkeep, that may come this much later. A longer gap would look like a pause.
const UPKEEP_SLACK: Duration = Duration::from_millis(1600);

/// All that a parked connection's turn needs. A call reads the fields before `id`.
#[repr(C, align(64))]
pub struct Parked {
    pub client: ClientId,
    pub standing: Standing,
    pub rhythm: Rhythm,
    /// When its next visit is due at the latest.
    visit_due: Moment,
    /// Whether the connection has answers that wait for its turn.
    pub has_answers: bool,
    pub id: ConnectionId,
    pub edge: EdgeId,
    pub rest: Rest,
    next_upkeep: Moment,
    /// While its centre is here, its last upkeep has asked for the zones ahead of it.
    foreseen: Rect,
    /// The memory that the connection holds, less its handles.
    held_bytes: usize,
    pub member: Member,
}

impl Parked {
    /// Announces a call or an answer.
    #[inline(always)]
    pub fn prefetch_for_call(&self) {
        const { assert!(offset_of!(Self, id) <= 128) };
        prefetch(&self.standing);
    }

    /// `is_troubled` says whether some zone of its group is late.
    #[inline]
    pub fn is_due_for_visit(&self, cx: &Context, is_troubled: bool) -> bool {
        cx.now >= self.visit_due
            || self.standing.is_heavy
            || cx.now >= self.next_upkeep
                && (is_troubled
                    || self.next_upkeep <= cx.reroutings.last(self.standing.zone) + UPKEEP_EVERY
                    || !self.foreseen.contains(self.member.centre()))
    }

    /// Bills it for work that has been counted in the metrics.
    #[inline(always)]
    pub fn charge(&mut self, cx: &mut Context, cost: Cost) {
        cx.scheduler.charge(cx.now, &mut self.standing, cost);
    }

    /// See [`Connection::survey`].
    pub fn survey(&mut self, cx: &mut Context) -> (u64, &mut Standing) {
        cx.scheduler.settle(cx.now, &mut self.standing);
        (
            place_in_sweep(self.member.shards_in_sweep(), true, Some(self.member.point_in_sweep())),
            &mut self.standing,
        )
    }

    /// See [`Connection::holding`].
    pub fn holding(&self) -> Holding {
        super::holding(&self.standing, self.held_bytes + self.member.held_bytes())
    }

    /// Whether its answers should go now, although it has had no frame.
    #[inline]
    pub fn has_answers_due(&self, now: Moment) -> bool {
        self.has_answers && (!self.standing.is_postponed || now - self.rhythm.beat > POSTPONED_ANSWERS_WAIT)
    }
}

/// A frame from a group that only its stream can finish.
pub enum Unfinished {
    /// Its keys have changed.
    Unsealed(WrittenFrame),
    /// Its shards may have. It comes with the moment at which its oldest transaction was mirrored.
    Travels(Travels, Option<Moment>),
}

/// A parked connection, for the few uses that do not need its stream's positions.
pub struct Seat<'c> {
    connection: &'c mut Connection,
    parked: &'c mut Parked,
}

impl<'c> Seat<'c> {
    #[inline(always)]
    pub fn new(connection: &'c mut Connection, parked: &'c mut Parked) -> Self {
        Self { connection, parked }
    }

    /// On `Err` the connection is to be closed.
    #[inline]
    pub fn on_call(self, cx: &mut Context, services: &mut Services, call: Call) -> Result<(), Farewell> {
        self.lend(cx, services, |it, cx, services| {
            Ok(it.on_message(cx, services, ClientMessage::Call(call))?)
        })
    }

    /// Takes the end of a call.
    #[inline]
    pub fn on_answer(self, cx: &mut Context, services: &mut Services, finished: Finished) {
        assert!(finished.is_call(), "other requests need the stream");
        let Self { connection, parked } = self;
        let outcome =
            Seat { connection, parked }.lend(cx, services, |it, cx, _| it.on_finished(cx, finished));
        assert!(outcome.is_ok(), "no answer closes a connection");
        parked.member.note_answers(&connection.stream);
    }

    #[inline(always)]
    fn lend(
        self,
        cx: &mut Context,
        services: &mut Services,
        work: impl FnOnce(&mut Connection, &mut Context, &mut Services) -> Result<(), Farewell>,
    ) -> Result<(), Farewell> {
        let Self { connection, parked } = self;
        (connection.standing, connection.pace.rhythm) = (parked.standing, parked.rhythm);
        let outcome = work(connection, cx, services);
        cx.charge(&mut connection.standing, services.feeds.work.take());
        (parked.standing, parked.has_answers) = (connection.standing, connection.calls.has_waiting_answers());
        if connection.unfit.is_some() {
            parked.visit_due = cx.now;
        }
        outcome
    }

    #[inline]
    pub fn tell_answers(self, cx: &mut Context) {
        self.parked.has_answers = false;
        self.connection.tell_answers(cx);
    }
}

impl Connection {
    /// Leaves its turns to groups, if they need nothing but its stream.
    pub fn park(&mut self, cx: &Context, services: &mut Services) -> Option<Parked> {
        let is_plain = cx.config.parks
            && self.state == State::Live
            && self.is_welcomed()
            && self.unfit.is_none()
            && !self.standing.is_heavy
            && self.pace.is_plain(cx.now);
        let hand_over_due = self.steering.next_hand_over().filter(|_| is_plain)?;
        let member =
            self.stream.park(&mut self.handles, &services.feeds, &mut services.groups, &cx.token_keys)?;
        self.standing.zone = self.zone();
        let next_upkeep = self.pace.next_upkeep;
        let visit_due = match hand_over_due {
            Some(due) => due.min(next_upkeep),
            None if self.is_stalled() || member.has_centre() && self.pace.centre_at_upkeep.is_none() => {
                next_upkeep
            }
            None => next_upkeep + UPKEEP_SLACK,
        };
        Some(Parked {
            client: self.client,
            standing: self.standing,
            rhythm: self.pace.rhythm,
            visit_due,
            has_answers: self.calls.has_waiting_answers(),
            id: self.id,
            edge: self.edge,
            rest: Rest::default(),
            next_upkeep,
            foreseen: member.same_zones_ahead(self.pace.centre_at_upkeep.unwrap_or(member.centre())),
            held_bytes: self.holding().bytes,
            member,
        })
    }

    pub fn unpark(&mut self, Parked { standing, rhythm, member, .. }: Parked) {
        (self.standing, self.pace.rhythm, self.handles) = (standing, rhythm, self.stream.unpark(member));
    }

    /// Ends a turn in a group that waits for the `unclosed` zones. It finishes and sends the turn's frame, unless that has
    /// gone already. On `Err` the connection is to be closed.
    pub fn on_visit(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        frame: Option<Unfinished>,
        unclosed: &[ShardId],
    ) -> Result<(), Farewell> {
        if let Some(frame) = frame {
            let request = self.request(cx, &services.feeds, cx.config.slice, false);
            match frame {
                Unfinished::Unsealed(frame) => {
                    let (frame, seal) =
                        (frame.decode(&cx.frames), self.stream.seal(&request, &mut services.workbench));
                    self.tell_answers(cx);
                    cx.effects.tell(self.id, ServerMessage::Frame(Frame { seal, ..frame }));
                }
                Unfinished::Travels(travels, oldest) => {
                    let progress = travels.end(&mut self.stream, &request, &mut services.workbench);
                    let progress = progress.map_err(|broken| give_up(cx, broken))?;
                    self.deliver(cx, services, progress, oldest);
                }
            }
        }
        if !self.standing.is_postponed {
            self.pace.note_age(Duration::ZERO, &services.feeds);
        }
        self.pace.unclosed = unclosed.iter().copied().collect();
        self.keep_house(cx, services)?;
        self.hand_over_after_frame(cx, services)
    }
}
