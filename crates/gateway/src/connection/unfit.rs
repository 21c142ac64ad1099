//! Calls and subscriptions that do not fit the gateway's game, while it [may lack a later one](crate::map_age).
//!
//! Such a message waits for the nodes' word, and those behind it keep their order.

use super::{Connection, EarlyBytes};
use crate::context::{Context, Services};
use crate::fitting::fit_call;
use crate::map_age::{ROLE_AWAITED_FOR, WORD_AWAITED_FOR, on_unfit_within};
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_model::Moment;
use zonedb_protocol::{ClientMessage, Error, ErrorCode, STAND_IN};

#[derive(Default)]
pub struct Unfit {
    /// Each with when it came.
    messages: VecDeque<(Moment, ClientMessage)>,
    bytes: EarlyBytes,
}

impl Connection {
    /// Takes up a message, now or in a later call of `release_unfit`. On `Err` the connection is to be closed.
    #[inline]
    pub(super) fn take_up_unless_unfit(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        message: ClientMessage,
    ) -> Result<(), Error> {
        if self.unfit.is_none() && self.patience_for(cx, cx.now, &message).is_none() {
            return self.take_up_message(cx, services, message, None);
        }
        let unfit = self.unfit.get_or_insert_default();
        let counted = unfit.bytes.add(&message);
        unfit.messages.push_back((cx.now, message));
        counted
    }

    /// Takes up the messages whose wait is over. On `Err` the connection is to be closed.
    #[inline]
    pub(super) fn release_unfit(&mut self, cx: &mut Context, services: &mut Services) -> Result<(), Error> {
        while let Some((came, message)) = self.unfit.as_ref().and_then(|it| it.messages.front()) {
            let may_judge = match self.patience_for(cx, *came, message) {
                Some(patience) => on_unfit_within(patience, cx.now, *came, cx.cluster.has_games_until),
                None => Some(Ok(())),
            };
            let Some(may_judge) = may_judge else { return Ok(()) };
            let Some((came, message)) = self.unfit.as_mut().and_then(|it| it.messages.pop_front()) else {
                break;
            };
            let before = services.router.latest();
            self.take_up_message(cx, services, message, may_judge.err())?;
            services.router.count_wait(before, cx.now - came);
        }
        self.unfit = None;
        Ok(())
    }

    /// Takes up the waiting calls of an expiring connection, which refuses them. Its next gateway would make them wait
    /// again (C8). The other messages stay, since its edge repeats those. On `Err` the connection is to be closed.
    pub(super) fn refuse_unfit_calls(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
    ) -> Result<(), Error> {
        let Some(unfit) = &mut self.unfit else { return Ok(()) };
        let calls: VecDeque<_>;
        (calls, unfit.messages) =
            unfit.messages.drain(..).partition(|(_, message)| matches!(message, ClientMessage::Call(_)));
        calls.into_iter().try_for_each(|(_, call)| self.take_up_message(cx, services, call, None))
    }

    /// How long a message may wait for the nodes' word, if it may need a later game.
    #[inline]
    fn patience_for(&self, cx: &Context, came: Moment, message: &ClientMessage) -> Option<Duration> {
        let error = match message {
            _ if came <= cx.cluster.has_games_until => None,
            ClientMessage::Call(call) => {
                fit_call(&cx.schema, self.access.claims(), &call.name, &call.args).err()
            }
            ClientMessage::Subscribe(it) => self.plan(cx, it, std::iter::empty()).err(),
            _ => None,
        };
        error.map(|it| if it.code == ErrorCode::Unauthorized { ROLE_AWAITED_FOR } else { WORD_AWAITED_FOR })
    }
}

/// Refuses a [`STAND_IN`] without charging its player's rates, since the edge's own refusal would not have.
#[inline]
pub(super) fn refuse_stand_in(name: &str) -> Option<Error> {
    (name == STAND_IN).then(|| Error::new(ErrorCode::UnknownName, "the game has nothing without a name"))
}
