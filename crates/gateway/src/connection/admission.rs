//! What a connection's player may do: its claims, the verdict of the game's `onAdmit` hook, and kicks.
//!
//! The hook's verdict and a kick come from the same row, but may arrive in either order. Each has the logical
//! timestamp of its transaction, and a kick ends the connection if that is later than the admission's.
//!
//! A move between gateways must not depend on the player's shard (L4). So an edge carries the last gateway's word for
//! the admission, and the next one goes by that if the verdict is slow. A rejection that comes later still ends it.
//! An edge could show that word again after a kick, so it lasts less long than gateways remember kicks, and is renewed.

use super::client_clock::ClientClock;
use super::{Connection, Farewell, rechecks};
use crate::context::Context;
use crate::effects::{Admitted, Effect};
use crate::kicks::ADMISSION_LASTS;
use std::sync::Arc;
use std::time::Duration;
use zonedb_edge::Admission;
use zonedb_format::registry::Fingerprint;
use zonedb_format::request::Outcome;
use zonedb_model::access::{Claims, Kick};
use zonedb_model::planted::Bug;
use zonedb_model::{Key, RowId, SessionId, Stamp, TableId, Timestamp, codec, rare};
use zonedb_protocol::{Error, ErrorCode, Subscription};
use zonedb_views::stream::TokenKeys;

/// How long a client that was admitted elsewhere waits for a new verdict. Its calls wait too, and count this against C8.
/// With the wait for its turn, it must stay under the 200 ms after which an edge that is short of time tries another gateway.
const VERDICT_WAIT: Duration = Duration::from_millis(50);
/// How often an edge is given a new record of the admission.
const ATTEST_EVERY: Duration = Duration::from_secs(10);

/// Whom a record of an admission is for. It names the subject, so it also proves that the subject has claimed the key.
pub type Holder = (Key, Option<Fingerprint>, SessionId);

fn admission_tag(
    cx: &Context,
    keys: &TokenKeys,
    holder: Holder,
    says: (Option<TableId>, Stamp, Timestamp),
) -> u64 {
    keys.tag_admission(&codec::encode(&(cx.history(), holder, says)))
}

/// Whether a gateway made this record for this holder, at any time.
pub fn is_attested(cx: &Context, holder: Holder, Admission { table, stamp, at, tag }: Admission) -> bool {
    let mut keys = std::iter::once(&cx.token_keys).chain(&cx.other_token_keys);
    keys.any(|keys| admission_tag(cx, keys, holder, (table, stamp, at)) == tag)
}

pub struct Access {
    subject: Option<Fingerprint>,
    /// All that the credential says.
    claims: Arc<Claims>,
    /// The part of it that shards are sent.
    pub readable: Option<Arc<Claims>>,
    /// When `onAdmit` let the connection in: zero if the game had no such hook, and `None` until it has answered.
    pub admitted: Option<Stamp>,
    /// The table of the hooks when an earlier gateway let it in, the logical time of that, and the time of the record.
    /// A verdict clears it.
    earlier: Option<(Option<TableId>, Stamp, Timestamp)>,
    /// When its edge was last given a record of the admission.
    attested: Option<Timestamp>,
    /// The latest kick that came before that answer.
    early_kick: Option<Box<Kick>>,
    pub(super) rechecks: rechecks::Schedule,
}

impl Access {
    pub fn new(cx: &Context, caller: &Admitted) -> Self {
        let (rules, claims) = (cx.schema.access(), caller.claims.clone());
        let admitted =
            (!rules.has_admit_hook || Bug::WelcomeBeforeAdmission.is_planted()).then_some(Stamp(0));
        Self {
            subject: caller.subject(),
            readable: rules.readable(&claims),
            claims,
            admitted,
            earlier: None,
            attested: None,
            early_kick: None,
            rechecks: rechecks::Schedule::default(),
        }
    }

    pub fn claims(&self) -> &Claims {
        &self.claims
    }

    pub fn is_admitted(&self) -> bool {
        self.admitted.is_some()
    }

    /// All that its credential says, for a request that may be sent again under another game.
    pub fn all_claims(&self) -> Option<Arc<Claims>> {
        Some(self.claims.clone())
    }

    /// A new game may read other claims, have no `onAdmit` hook to wait for, or have its hooks on another table.
    pub fn update(&mut self, cx: &Context, has_moved_hooks: bool) {
        if has_moved_hooks {
            // The timestamps of two rows cannot be compared. Any kick on the new one is later than this connection.
            self.admitted = self.admitted.map(|_| Stamp(0));
        }
        let rules = cx.schema.access();
        self.readable = rules.readable(&self.claims);
        self.rechecks.on_new_game(cx);
        // Only the shard's answer can tell whether a kick that has already come concerns this connection.
        if !rules.has_admit_hook && self.early_kick.is_none() {
            self.admitted.get_or_insert(Stamp(0));
        }
    }

    pub fn check_role(&self, cx: &Context, subscription: &Subscription) -> Result<(), Error> {
        let allowed = cx.map().game.schema.access().check_query(&subscription.query, self.claims());
        allowed.map_err(|why| Error::new(ErrorCode::Unauthorized, why))
    }

    /// Lets it in on the strength of its earlier admission, if the verdict is late and it cannot have been kicked since.
    pub fn readmit_if_due(&mut self, cx: &Context, player: Key, clock: ClientClock) {
        let Some((table, stamp, at)) = self.earlier.filter(|_| !self.is_admitted()) else {
            return;
        };
        let (stamp, came) = (if table == cx.schema.presence { stamp } else { Stamp(0) }, clock.since);
        // A gateway that was paused may not have noticed yet that the nodes gave up on it.
        if cx.now - came >= VERDICT_WAIT
            && !Bug::IgnoreEarlierAdmission.is_planted()
            && cx.is_known_to_nodes()
            && cx.recent_kicks.spare(player, stamp, came, clock.began_at - at)
        {
            rare!("gateway: a client is let in by its earlier admission");
            self.admitted = Some(stamp);
        }
    }
}

impl Connection {
    /// The player's row, while the verdict on a connection that has been let in is asked for again.
    pub fn row_to_be_judged(&self) -> Option<RowId> {
        self.arrival.as_ref().filter(|news| news.needs_admission && self.is_welcomed()).map(|news| news.row)
    }

    fn holder(&self) -> Holder {
        (self.player.key, self.access.subject, self.session)
    }

    /// Gives its edge this gateway's word for its admission, if that is due. One that rests on an earlier word gets none
    /// for a while, or an edge could renew its word for ever by connecting again before each verdict.
    pub(super) fn attest_if_due(&mut self, cx: &mut Context) {
        let (table, at, Some(stamp)) = (cx.schema.presence, self.clock.read(cx.now), self.access.admitted)
        else {
            return;
        };
        let is_stale = |last| cx.schema.access().has_admit_hook && at - last >= ATTEST_EVERY;
        let is_trusted = self.access.earlier.is_none() || cx.now - self.clock.since >= ATTEST_EVERY;
        if is_trusted && self.access.attested.is_none_or(is_stale) {
            self.access.attested = Some(at);
            let tag = admission_tag(cx, &cx.token_keys, self.holder(), (table, stamp, at));
            cx.effects.0.push(Effect::Attest(self.id, Admission { table, stamp, at, tag }));
        }
    }

    /// Takes what its edge says of its admission at an earlier gateway. An edge is not believed without the tag.
    pub fn on_earlier_admission(&mut self, cx: &Context, admission: Admission) {
        let (now, Admission { table, stamp, at, .. }) = (self.clock.read(cx.now), admission);
        if !self.access.is_admitted()
            && (now - at).max(at - now) <= ADMISSION_LASTS
            && is_attested(cx, self.holder(), admission)
        {
            self.access.earlier = Some((table, stamp, at));
        }
    }

    /// Takes the verdict of `onAdmit`. On `Err` the connection is to be closed.
    pub(super) fn on_verdict(&mut self, cx: &mut Context, verdict: Outcome) -> Result<(), Farewell> {
        match verdict {
            Outcome::Rejected(reason) | Outcome::Failed(reason) => {
                cx.metrics.refused_connections += 1;
                Err(self.forbid(cx, reason))
            }
            Outcome::Pending => Err(self.forbid(cx, "`onAdmit` cannot ask".into())),
            Outcome::Committed(stamp) => {
                self.access.earlier = None;
                self.access.rechecks.on_accepted(cx);
                self.access.admitted.get_or_insert(Stamp(stamp.as_int().unwrap_or_default() as u64));
                self.access.early_kick.take().map_or(Ok(()), |kick| self.on_kick(cx, &kick))
            }
        }
    }

    /// Takes a kick of this connection's player. On `Err` the connection is to be closed.
    pub fn on_kick(&mut self, cx: &mut Context, kick: &Kick) -> Result<(), Farewell> {
        match self.access.admitted {
            Some(admitted) if admitted <= kick.id.stamp || Bug::KickLaterConnections.is_planted() => {
                cx.metrics.kicks += 1;
                return Err(self.forbid(cx, kick.reason.clone()));
            }
            None if self.access.early_kick.as_ref().is_none_or(|earlier| earlier.id < kick.id) => {
                rare!("gateway: a kick came before a connection's admission");
                self.access.early_kick = Some(kick.clone().into());
            }
            _ => {}
        }
        Ok(())
    }

    fn forbid(&self, cx: &mut Context, reason: String) -> Farewell {
        let error = Error::new(ErrorCode::Forbidden, reason);
        self.refuse_early_calls(cx, &error);
        error.into()
    }
}
