//! Calls and subscriptions that do not fit the gateway's game, while it [may lack a later one](crate::map_age).
//!
//! Such a message waits for the nodes' word, and those behind it keep their order.

use super::{Connection, EarlyBytes, fit_call};
use crate::context::{Context, Services};
use crate::map_age::on_unfit;
use std::collections::VecDeque;
use zonedb_model::Moment;
use zonedb_protocol::{ClientMessage, Error, ErrorCode};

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
        if self.unfit.is_none() && !self.may_need_later_game(cx, cx.now, &message) {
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
            let may_judge = match self.may_need_later_game(cx, *came, message) {
                true => on_unfit(cx.now, *came, cx.cluster.has_games_until),
                false => Some(Ok(())),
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

    /// A missing role is refused at once, by the game that the gateway has.
    #[inline]
    fn may_need_later_game(&self, cx: &Context, came: Moment, message: &ClientMessage) -> bool {
        let error = match message {
            _ if came <= cx.cluster.has_games_until => None,
            ClientMessage::Call(call) => fit_call(cx, self.access.claims(), &call.name, &call.args).err(),
            ClientMessage::Subscribe(it) => self.plan(cx, it, std::iter::empty()).err(),
            _ => None,
        };
        error.is_some_and(|it| it.code != ErrorCode::Unauthorized)
    }
}
