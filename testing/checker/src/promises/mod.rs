//! A function for each promise, named after it. A promise that shows in more than one kind of evidence
//! has a function for each kind.
//!
//! | File | Evidence | Promises |
//! |---|---|---|
//! | `logs` | a shard's transactions and feed snapshots | C2, C3, C4, C6, R3, R4 |
//! | `post` | what shards sent each other | C7, L1 |
//! | `timers` | the timers that were set, and those that fired | C9 |
//! | `ticks` | the ticks and start hooks that ran | T1, T2 |
//! | `borders` | what transactions saw of their neighbours | T3 |
//! | `shared` | the versions of the shared tables that were made and used | D1 to D3 |
//! | `migrations` | the marks of the rows that were changed | M1 |
//! | `rooms` | the rooms that were made, and the rows that were taken out of missing ones | W1, W2 |
//! | `hooks` | the connect and disconnect hooks that ran | C10 |
//! | `exchanges` | requests, replies and ordered messages | C11, C12 |
//! | `answers` | a client's calls | C1, C2, C3, C5, C8 |
//! | `accounts` | the sums of calls, over the parts of a run | C3 |
//! | `streams` | the changes in a frame | S1 to S7, C2, C4 |
//! | `drops` | the causes for which a result may be dropped | S2 |
//! | `results` | the results after a frame | R1 to R5 |
//! | `query_bindings` | the results of queries with a limit, or aimed by a column | R6, R7 |
//! | `access` | what clients could do with their roles, and after a kick | A1 to A3, A5 |
//! | `logins` | who waited in the queue of logins | L5 |
//! | `progress` | what was late or never came | L1 to L3, ST1 |

mod access;
mod accounts;
mod answers;
mod borders;
mod drops;
mod events;
mod exchanges;
mod flaws;
mod hooks;
mod joining;
mod logins;
mod logs;
mod migrations;
mod post;
mod progress;
mod query_bindings;
mod results;
mod rooms;
mod shared;
mod streams;
mod ticks;
mod timers;

pub use timers::{TIMER_GRACE, TravellingTimers};

use crate::stream::{Presented, Sight, Step, Stream};
use crate::truth::{Timeline, transactions};
use crate::{Detail, History, Rules, Transcript, Verdict, calls, driftmere::Driftmere};
use flaws::Caches;
use logs::Transaction;
use rayon::prelude::*;

impl History {
    /// Audits the logs and checks these clients. Merge the verdicts of all parts of a run, and then `conclude`.
    pub fn check(&self, clients: &[Transcript]) -> Verdict {
        let of_clients = || clients.par_iter().with_max_len(1).map(|client| self.check_client(client));
        let (logs, seen) =
            rayon::join(|| self.audit(), || of_clients().reduce(Verdict::default, Verdict::merge));
        let mut verdict = logs.merge(seen);
        access::check_kicks(self, clients, &mut verdict);
        verdict
    }

    /// Holds the logs against themselves and the game's rules.
    pub fn audit(&self) -> Verdict {
        let is_mine = |timeline: &&Timeline| {
            self.setting.audited.as_ref().is_none_or(|mine| mine.contains(&timeline.shard))
        };
        let timelines: Vec<_> = self.timelines().filter(is_mine).collect();
        let audits = timelines.par_iter().with_max_len(1).map(|timeline| self.audit_shard(timeline));
        let mut verdict = audits.reduce(Verdict::default, Verdict::merge);
        answers::c5_once_in_order(self, &mut verdict);
        hooks::c10_hooks_alternate(self, &mut verdict);
        exchanges::c12_ordered_messages(self, &mut verdict);
        accounts::enter_runs(self, &mut verdict);
        verdict.counts.logs_with_gaps += self.setting.with_gaps.len() as u64;
        progress::l2_bounded_memory(&self.setting, &mut verdict);
        verdict
    }

    fn audit_shard(&self, timeline: &Timeline) -> Verdict {
        let mut verdict = Verdict::default();
        let setting = &self.setting;
        let game = (setting.rules == Rules::Driftmere).then(|| Driftmere::new(&setting.schema, setting.grid));
        logs::c2_one_history_in_logs(timeline, &mut verdict);
        logs::c3_durable_in_feed_snapshots(timeline, &mut verdict);
        logs::r3_r4_needs_are_stated(self, timeline, &mut verdict);
        post::open_ledger(self, timeline, game.as_ref(), &mut verdict);
        let mut timer_events = Vec::new();
        let mut tick_runs = ticks::Runs::default();
        let contents = rooms::Contents::of(timeline);
        for (position, txn, story) in transactions(&timeline.log) {
            let transaction =
                Transaction { history: self, timeline, game: game.as_ref(), position, txn, story };
            logs::c4_whole(&transaction, &mut verdict);
            logs::c6_owned(&transaction, &mut verdict);
            events::s8_events(&transaction, &mut verdict);
            post::c7_across_shards(&transaction, &mut verdict);
            exchanges::c11_exchange_goes_on(&transaction, &mut verdict);
            timers::c9_timers_are_logged(&transaction, &mut verdict);
            timers::collect(&transaction, &mut timer_events);
            ticks::t1_ticks(&transaction, &mut tick_runs, &mut verdict);
            ticks::t2_start_hooks(&transaction, &mut tick_runs, &mut verdict);
            borders::t3_borders(&transaction, &mut verdict);
            migrations::m1_migrated_once(&transaction, &mut verdict);
            rooms::w1_only_stranded_rows_go(&transaction, &mut verdict);
            rooms::w2_new_rooms_are_empty(&transaction, &contents, &mut verdict);
            verdict.counts.transactions += 1;
        }
        shared::d1_whole_versions(self, timeline, &mut verdict);
        shared::d2_never_back(timeline, &mut verdict);
        shared::d3_never_ahead(self, timeline, &mut verdict);
        timers::c9_timers_in_one_shard(self, timeline, timer_events, &mut verdict);
        verdict
    }

    /// Holds one client's calls and frames against the logs.
    pub fn check_client(&self, client: &Transcript) -> Verdict {
        let mut verdict = Verdict::default();
        let mut turns = std::collections::BTreeMap::new();
        let calls = calls::read(self, client);
        access::a1_roles(self, client, &calls, &mut verdict);
        access::a5_one_account_one_key(client, &mut verdict);
        for call in calls {
            answers::c1_answers(&call, &mut verdict);
            answers::c2_one_history(self, &call, &mut verdict);
            answers::c3_durable(self, &call, &mut verdict);
            answers::c5_first_answer(&call, &mut verdict);
            answers::c8_refusal(self, &call, &mut verdict);
            exchanges::c11_one_outcome(self, &call, &mut verdict);
            progress::call_was_prompt(self, &call, call.row.and_then(|row| turns.remove(&row)), &mut verdict);
            progress::refusal_had_cause(self, &call, &mut verdict);
            let acknowledged =
                call.answers.iter().find(|(_, answer)| calls::acknowledged_at(answer).is_some());
            turns.extend(call.row.zip(acknowledged.map(|(when, _)| *when)));
            accounts::enter_call(self, client, &call, &mut verdict);
            verdict.counts.calls += 1;
        }
        if client.detail > Detail::Calls {
            self.check_stream(client, &mut verdict);
        }
        verdict.counts.clients = 1;
        verdict.counts.clients_in_full = u64::from(client.detail == Detail::Everything);
        verdict.violations.iter_mut().for_each(|violation| violation.client = Some(client.caller));
        verdict
    }

    fn check_stream(&self, client: &Transcript, verdict: &mut Verdict) {
        let mut caches = Caches::default();
        let stream = Stream::walk(self, client, |sight| match sight {
            Sight::Step(step) => check_step(step, &mut caches, verdict),
            Sight::Failure(stream, id, code) => streams::s6_no_cut_by_failure(stream, id, code, verdict),
            Sight::Queued(stream, now) => logins::l5_resumes_go_first(stream, now, verdict),
            Sight::Holds(id, rows) => results::r1_true_in_cache(&caches, id, &rows, verdict),
        });
        streams::s5_own_writes_are_passed(&stream, verdict);
        progress::l1_converges(&stream, verdict);
        progress::l1_stalls_end(&stream, verdict);
        logins::l5_admitted_in_the_end(&stream, verdict);
    }
}

fn check_step(step: &Step, caches: &mut Caches, verdict: &mut Verdict) {
    let flaws = caches.apply(step, &mut verdict.counts);
    streams::c2_one_history_in_frames(step, &flaws, verdict);
    streams::c4_whole_in_frames(step, &flaws, verdict);
    results::c4_whole_owners(step, verdict);
    streams::s1_ordered(step, &flaws, verdict);
    streams::s2_no_gaps(step, &flaws, verdict);
    streams::s3_no_duplicates(step, &flaws, verdict);
    streams::s4_resumable(step, &flaws, verdict);
    streams::s5_own_writes(step, &flaws, verdict);
    streams::s6_explicit_cuts(step, verdict);
    streams::s7_bad_tokens(step, &flaws, verdict);
    results::r1_true(step, &flaws, verdict);
    results::r2_one_frontier(step, verdict);
    results::r2_one_timestamp(step, verdict);
    results::r3_never_twice(step, &flaws, verdict);
    results::r4_never_nowhere(step, &flaws, verdict);
    results::r5_forward(step, &flaws, verdict);
    query_bindings::r6_first_rows(step, &flaws, verdict);
    query_bindings::r7_access_follows_the_column(step, &flaws, verdict);
    progress::frame_was_prompt(step, verdict);
    let counts = &mut verdict.counts;
    counts.frames += 1;
    counts.skipped += u64::from(!step.stream.history.covers(&step.end));
    counts.resumes += u64::from(step.frame.reset.is_none() && step.stream.presented != Presented::Nothing);
    counts.resets += u64::from(step.frame.reset.is_some());
}

pub fn conclude(verdict: &mut Verdict) {
    accounts::c3_accounts_balance(verdict);
    timers::c9_timers_across_shards(verdict);
    post::c7_all_is_accounted_for(verdict);
}
