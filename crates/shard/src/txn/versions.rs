//! Which game may serve a shard while a publish is reaching the servers, one after another.
//!
//! No game acts on data that a later one may have written: it would not know the new tables, columns and variants.
//! So a shard records the latest game that it has met, and a writer whose node has an earlier one does nothing until
//! the node has caught up. Envelopes, border updates and copies of the shared tables say which game their sender had,
//! and are not taken before the receiver has it too. A request says which game its gateway had.

use crate::txn::context::Context;
use zonedb_format::request::{Ask, Call, Function, Presence};
use zonedb_model::access::Claims;
use zonedb_model::planted::Bug;
use zonedb_model::schema;

impl Context<'_> {
    /// Whether something that has met the game `version` must wait for this node to get that game.
    #[inline]
    pub(crate) fn is_behind(&self, version: u64) -> bool {
        self.game_version < version && !Bug::RunOlderGame.is_planted()
    }

    /// Whether a request must wait until its gateway and this node have the same game.
    #[inline]
    pub(crate) fn is_out_of_step(&self, ask: &Ask) -> bool {
        match ask {
            Ask::Call(call) if call.game_version != self.game_version => {
                self.may_lack_claims(call.game_version)
                    || match &call.name {
                        // The rejection would be recorded as the game's answer, although the gateway's game takes the call.
                        Function::Named(name) => !self.takes(name, call),
                        Function::Inquiry => self.is_behind(call.game_version),
                    }
            }
            Ask::Presence(news) if news.online => {
                self.may_lack_claims(news.game_version) || self.misses_admit_hook(news)
            }
            Ask::Lookup(lookup) => self.is_behind(lookup.game_version),
            _ => false,
        }
    }

    /// Whether this game has the call, with parameters that its arguments fit, and allows it to its caller.
    fn takes(&self, name: &str, call: &Call) -> bool {
        self.schema.call_named(name).is_some_and(|it| schema::check(&it.params, &call.args).is_ok())
            && self.schema.access().check_call(name, call.claims.as_deref().unwrap_or(Claims::NONE)).is_ok()
    }

    /// A gateway sends only the claims that its own game reads.
    #[inline]
    fn may_lack_claims(&self, version: u64) -> bool {
        version != self.game_version
            && !self.schema.access().claims.is_empty()
            && !Bug::TakeClaimsOfAnyGame.is_planted()
    }

    /// Whether it asks for the verdict of `onAdmit` at a row on which that hook does not run in this game.
    fn misses_admit_hook(&self, news: &Presence) -> bool {
        news.needs_admission
            && self.schema.access().has_admit_hook
            && self.schema.presence != Some(news.row.table())
    }
}

/// Whether serving it may run the game's logic, or search or change rows by the game's schema.
#[inline]
pub fn needs_game(ask: &Ask) -> bool {
    !matches!(
        ask,
        Ask::Locate(_)
            | Ask::Head(_)
            | Ask::Close(..)
            | Ask::AroundLoad(zonedb_format::request::AroundLoad::ListMessages)
            | Ask::Registry(_)
            | Ask::SearchArchives(_)
            | Ask::Await { .. }
            | Ask::DeadLetters { .. }
    )
}
