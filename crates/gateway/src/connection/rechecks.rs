//! Has the player's shard run `onAdmit` again every few seconds.
//!
//! Nothing waits for a recheck, and it confirms nothing. One that is lost is not repeated before the next is due.

use super::Connection;
use crate::context::{Context, Services};
use std::time::Duration;
use zonedb_format::request::{Ask, Outcome, Presence, RECHECK_PAUSE_MIN};
use zonedb_model::{Moment, Value};

/// The time to the next recheck, unless an answer says otherwise.
const PAUSE_WITHOUT_ANSWER: Duration = Duration::from_secs(10);
/// A node of release 0.5 names no pause, and makes a transaction of each recheck.
const PAUSE_AT_OLD_NODE: Duration = Duration::from_secs(60);

fn pause_in(value: &Value) -> Option<Duration> {
    let Value::Float(seconds) = value else { return None };
    Duration::try_from_secs_f64(*seconds).ok()
}

/// When a connection is next rechecked, if it needs that.
#[derive(Default)]
pub struct Schedule(Option<Moment>);

impl Schedule {
    /// A shard has accepted an arrival. Renewals must not put off a recheck that is planned.
    pub fn on_accepted(&mut self, cx: &Context) {
        self.0 = cx.schema.access().has_admit_hook.then(|| self.0.unwrap_or(cx.now + RECHECK_PAUSE_MIN));
    }

    /// A publish runs the hook itself, or has removed it.
    pub fn on_new_game(&mut self, cx: &Context) {
        let due = self.0.filter(|_| cx.schema.access().has_admit_hook);
        self.0 = due.map(|due| due.max(cx.now + RECHECK_PAUSE_MIN));
    }

    /// Returns the outcome of a recheck if it is a refusal.
    pub fn on_answer(&mut self, cx: &Context, news: &Presence, outcome: Outcome) -> Option<Outcome> {
        match outcome {
            // The next recheck asks the present game.
            _ if news.game_version != cx.map().game_version => {}
            Outcome::Committed(value) => {
                self.0 = Some(cx.now + pause_in(&value).unwrap_or(PAUSE_AT_OLD_NODE))
            }
            refusal => return Some(refusal),
        }
        None
    }
}

pub fn send_if_due(connection: &mut Connection, cx: &mut Context, services: &mut Services) {
    if connection.access.rechecks.0.is_none_or(|due| cx.now < due)
        || !connection.is_welcomed()
        || connection.row_to_be_judged().is_some()
    {
        return;
    }
    connection.access.rechecks.0 = cx.schema.presence.map(|_| cx.now + PAUSE_WITHOUT_ANSWER);
    let Some(table) = cx.schema.presence else { return };
    let (news, claims) = (connection.presence(cx, table, true).recheck(), connection.access.all_claims());
    services.router.start_with_claims(cx, connection.client, news.row, Ask::Presence(news), claims);
}
