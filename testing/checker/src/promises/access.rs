//! Roles, admission and kicks.
//!
//! Logs do not say who had which role or who was kicked, so the clients' transcripts do: see [`Event::Roles`] and
//! [`Event::Kicks`]. A kick concerns another client's transcript, so A2 and A3 need them all in one record.

use crate::calls::CallStory;
use crate::truth::History;
use crate::{Event, Promise, Transcript, Verdict};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_model::access::Requirement;
use zonedb_model::{Key, Moment};
use zonedb_protocol::{Answer, ClientMessage, ErrorCode, ServerMessage};

/// A shard keeps a kicked session from resuming for ten seconds, which it may measure from one clock to another.
const CLOCK_ERROR_MAX: Duration = Duration::from_secs(3);

const KEPT_OUT_FOR: Duration = Duration::from_secs(10);

/// How soon a kick takes effect while nothing has failed.
const KICK_WITHIN: Duration = Duration::from_secs(1);

/// A1. A call or query that requires a role does nothing for a client that lacks it.
pub fn a1_roles(history: &History, client: &Transcript, calls: &[CallStory], verdict: &mut Verdict) {
    let rules = history.setting.schema.access();
    if rules.calls.is_empty() && rules.queries.is_empty() {
        return;
    }
    let (mut roles, mut barred) = (Vec::new(), BTreeMap::new());
    let lacks = |required: &[Requirement], name: &str, roles: &[String]| {
        required.iter().any(|it| it.name == name && it.roles.iter().all(|role| !roles.contains(role)))
    };
    for (_, event) in client.events() {
        match event {
            Event::Roles(given) => roles = given,
            Event::Sent(message) => match &*message {
                ClientMessage::Call(call) if lacks(&rules.calls, &call.name, &roles) => {
                    let story = calls.iter().find(|story| story.number == call.number);
                    if story.is_some_and(|story| {
                        story.answers.iter().any(|(_, it)| matches!(it, Answer::Committed { .. }))
                    }) {
                        verdict
                            .add(Promise::A1.broken(format!("`{}` committed without its role", call.name)));
                    }
                }
                ClientMessage::Subscribe(it) if lacks(&rules.queries, &it.query, &roles) => {
                    barred.insert(it.id, it.query.clone());
                }
                _ => {}
            },
            Event::Received(message) => {
                let ServerMessage::Frame(frame) = &*message else { continue };
                for query in frame.sections.iter().filter_map(|section| barred.get(&section.subscription)) {
                    verdict.add(Promise::A1.broken(format!("`{query}` was shown without its role")));
                }
            }
            _ => {}
        }
    }
}

/// A5. Every welcome names the key of the session's own account, which whoever made the transcript knows.
pub fn a5_one_account_one_key(client: &Transcript, verdict: &mut Verdict) {
    for (_, event) in client.events() {
        if let Event::Received(message) = event
            && let ServerMessage::Welcome(welcome) = &*message
            && welcome.caller != client.caller
        {
            verdict.add(Promise::A5.broken(format!("it was let in under the key {}", welcome.caller)));
        }
    }
}

/// A call that kicks a player if it commits.
struct Kick {
    player: Key,
    /// How long it also keeps the player out.
    ban: Duration,
    sent: Moment,
    /// When its caller first learned that it had committed.
    committed: Option<Moment>,
}

/// One connection, as its client saw it.
struct Visit {
    hello: Moment,
    welcome: Option<Moment>,
    forbidden: Option<Moment>,
    /// The client was still using it when its transcript ended.
    is_open: bool,
    /// When it last brought a message that no slow link can have delayed.
    last_prompt_message: Option<Moment>,
}

/// A2 and A3, for all the clients of a run.
pub fn check_kicks(history: &History, clients: &[Transcript], verdict: &mut Verdict) {
    if !history.setting.schema.access().has_admit_hook {
        return;
    }
    let kicks: Vec<_> = clients.iter().flat_map(kicks_by).collect();
    for client in clients {
        let kicks: Vec<_> = kicks.iter().filter(|kick| kick.player == client.caller).collect();
        let visits = visits_of(client);
        for visit in &visits {
            let broken =
                a2_admission(history, &kicks, visit).map(|what| Promise::A2.broken(what)).or_else(|| {
                    let what = a3_kicks(history, &kicks, visits[0].hello, visit);
                    what.or_else(|| a3_no_return(&kicks, &visits, visit))
                        .or_else(|| a3_in_time(history, &kicks, visit))
                        .map(|what| Promise::A3.broken(what))
                });
            broken
                .into_iter()
                .for_each(|it| verdict.add(crate::Violation { client: Some(client.caller), ..it }));
        }
    }
}

/// A2. A connection that is made after a ban has committed is not welcomed while the ban lasts.
fn a2_admission(history: &History, kicks: &[&Kick], visit: &Visit) -> Option<&'static str> {
    let (welcome, slack) = (visit.welcome?, 2 * history.setting.clock_error);
    let keeps_out = |kick: &&Kick| {
        kick.committed.is_some_and(|at| at < visit.hello) && welcome + slack < kick.sent + kick.ban
    };
    kicks.iter().any(keeps_out).then_some("a banned player was welcomed")
}

/// A3. A kick ends the connections that it finds, and no session that began after it and its ban.
fn a3_kicks(
    history: &History,
    kicks: &[&Kick],
    session_began: Moment,
    visit: &Visit,
) -> Option<&'static str> {
    let setting = &history.setting;
    if let Some(forbidden) = visit.forbidden {
        let is_over = |kick: &Kick| {
            kick.committed.is_some_and(|at| at + kick.ban + 2 * setting.clock_error < session_began)
        };
        let is_explained = kicks.iter().any(|kick| kick.sent <= forbidden && !is_over(kick));
        return (!is_explained).then_some("a session was stopped that no kick or ban concerned");
    }
    let welcome = visit.welcome.filter(|_| visit.is_open && setting.clock_error <= CLOCK_ERROR_MAX)?;
    let found_it = |kick: &&Kick| {
        welcome < kick.sent && kick.committed.zip(setting.due).is_some_and(|(at, due)| at < due)
    };
    kicks.iter().any(found_it).then_some("a connection outlived a kick")
}

/// A3. A session that a kick has found connected, and has stopped, cannot resume for ten seconds.
fn a3_no_return(kicks: &[&Kick], visits: &[Visit], visit: &Visit) -> Option<&'static str> {
    let welcome = visit.welcome?;
    let keeps_out = |kick: &&Kick| {
        let last_before = visits.iter().rfind(|earlier| Some(earlier.hello) < kick.committed);
        let was_found = last_before
            .is_some_and(|it| it.welcome.is_some_and(|at| at < kick.sent) && it.forbidden.is_some());
        was_found && kick.committed < Some(visit.hello) && welcome < kick.sent + KEPT_OUT_FOR
    };
    kicks.iter().any(keeps_out).then_some("a kicked session was welcomed again")
}

/// A3. In a run whose outages are all known, a kick that meets none ends a connection within a second.
fn a3_in_time(history: &History, kicks: &[&Kick], visit: &Visit) -> Option<&'static str> {
    let setting = &history.setting;
    let (recovery, welcome, served) = (setting.patience?, visit.welcome?, visit.last_prompt_message?);
    let is_late = |kick: &&Kick| {
        let Some(due) = kick.committed.map(|at| at + KICK_WITHIN) else { return false };
        let is_excused =
            setting.outages.iter().any(|it| it.from <= served && kick.sent <= it.until + recovery);
        welcome < kick.sent && served > due && !is_excused
    };
    kicks.iter().any(is_late).then_some("a kick took over a second while nothing had failed")
}

fn kicks_by(client: &Transcript) -> Vec<Kick> {
    let mut kicks = BTreeMap::new();
    for (now, event) in client.events() {
        match event {
            Event::Kicks { number, player, ban } => {
                _ = kicks.insert(number, Kick { player, ban, sent: now, committed: None })
            }
            Event::Reported { number, answer: Answer::Committed { .. } } => {
                kicks.entry(number).and_modify(|kick| kick.committed = Some(now));
            }
            _ => {}
        }
    }
    kicks.into_values().collect()
}

fn visits_of(client: &Transcript) -> Vec<Visit> {
    let mut visits: Vec<Visit> = Vec::new();
    let (mut is_slow, mut has_backlog) = (false, false);
    for (now, event) in client.events() {
        let is_hello = matches!(&event, Event::Sent(message) if matches!(**message, ClientMessage::Hello(_)));
        is_slow = if let Event::Slow(is_slow) = event { is_slow } else { is_slow };
        has_backlog = has_backlog && !is_hello || is_slow || matches!(event, Event::LinkFull(..));
        if let (Event::Received(_) | Event::Skimmed(..), Some(visit), false) =
            (&event, visits.last_mut(), has_backlog)
        {
            visit.last_prompt_message = Some(now);
        }
        match (event, visits.last_mut()) {
            (Event::Received(message), Some(visit)) => match &*message {
                ServerMessage::Welcome(_) => visit.welcome = Some(now),
                ServerMessage::Goodbye(error) => {
                    visit.is_open = false;
                    visit.forbidden = (error.code == ErrorCode::Forbidden).then_some(now);
                }
                _ => {}
            },
            (event, Some(visit)) if is_hello || event == Event::Away => visit.is_open = false,
            _ => {}
        }
        visits.extend(is_hello.then_some(Visit {
            hello: now,
            welcome: None,
            forbidden: None,
            is_open: true,
            last_prompt_message: None,
        }));
    }
    visits
}
