//! Requests that are still under way when the gateway hears of a publish.
//!
//! A node declines a request that was prepared for another game if that could matter, so each attempt is prepared for
//! the gateway's present game. A call that this game does not take goes on as an inquiry, since it may have run already.

use super::{Dispatch, Refusal};
use crate::context::Context;
use crate::fitting::fit_call;
use zonedb_format::request::{Ask, Call, Function, Presence};
use zonedb_model::access::Claims;
use zonedb_protocol::Error;

impl Dispatch {
    /// Comes before each attempt.
    #[inline]
    pub(super) fn follow_game(&mut self, cx: &Context) {
        let claims = self.claims.as_deref().unwrap_or(Claims::NONE);
        match &mut self.ask {
            Ask::Call(call) if call.game_version != cx.map().game_version => {
                (call.game_version, call.claims) =
                    (cx.map().game_version, cx.schema.access().readable(claims));
                call.arrival.iter_mut().for_each(|news| update_arrival(news, cx, claims));
                if let Some(objection) = objection_to(call, cx, claims) {
                    (call.name, self.objection) =
                        (Function::Inquiry, Some(Refusal::Invalid(objection.into())));
                    // An attempt whose reply has not come may have opened the caller's lease.
                    self.was_early |= !self.open.is_empty();
                }
            }
            Ask::Presence(news) if news.online && news.game_version != cx.map().game_version => {
                update_arrival(news, cx, claims)
            }
            _ => {}
        }
    }
}

/// Why the gateway's game does not take a call that an earlier one took.
#[cold]
fn objection_to(call: &Call, cx: &Context, claims: &Claims) -> Option<Error> {
    let Function::Named(name) = &call.name else { return None };
    fit_call(&cx.schema, claims, &name.to_string().into(), &call.args).err()
}

fn update_arrival(news: &mut Presence, cx: &Context, claims: &Claims) {
    let rules = cx.schema.access();
    (news.game_version, news.claims) = (cx.map().game_version, rules.readable(claims));
    // If `onAdmit` has moved to another table, the connection has asked for its verdict there.
    news.needs_admission &= !rules.has_admit_hook || cx.schema.presence == Some(news.row.table());
}
