//! Calls in a run that is checked in parts, where no part has the log of every shard that its clients reach.
//!
//! Each acknowledgement is added to its caller's account, and each call in an audited log is taken off. A digest
//! covers the call, its arguments, its place and its outcome. So an account that does not balance shows a call that
//! was lost, ran twice, ran though it was refused or was answered wrongly, though not which one.

use crate::calls::CallStory;
use crate::ledger::{ACCOUNTS, Account};
use crate::truth::{History, digest};
use crate::{Promise, Transcript, Verdict};
use zonedb_model::CallId;
use zonedb_model::request::Outcome;
use zonedb_protocol::{Answer, At};

fn entry(call: CallId, at: At, asked: u64, outcome: u64) -> u64 {
    digest(&(call, at.shard, at.position, asked, outcome))
}

pub fn enter_runs(history: &History, verdict: &mut Verdict) {
    let Some(audited) = &history.setting.audited else { return };
    for run in history.runs.iter().filter(|run| audited.contains(&run.at.shard)) {
        let digests = entry(run.call, run.at, run.asked, run.outcome).wrapping_neg();
        verdict.ledger.account(run.call.caller).add(Account { count: -1, digests, ..Account::default() });
    }
}

pub fn enter_call(history: &History, client: &Transcript, story: &CallStory, verdict: &mut Verdict) {
    if history.setting.audited.is_none() {
        return;
    }
    let account = verdict.ledger.account(client.caller);
    let (at, outcome) = match story.acknowledgements().next().map(|(_, at, answer)| (at, answer.clone())) {
        Some((at, Answer::Committed { value, .. })) => (at, Outcome::Committed(value)),
        Some((at, Answer::Rejected { reason, .. })) => (at, Outcome::Rejected(reason)),
        _ => return account.is_in_doubt |= !story.was_always_refused(),
    };
    let call = CallId { caller: client.caller, session: client.session, number: story.number };
    let (digests, from_afar) =
        (entry(call, at, story.asked, digest(&outcome)), history.timeline(at.shard).is_none());
    account.add(Account { count: 1, digests, from_afar: from_afar.into(), is_in_doubt: false });
}

/// C3, over all shards, and with it C1, C2 and C5: the calls that ran are those that were acknowledged.
pub fn c3_accounts_balance(verdict: &mut Verdict) {
    let mut accounts: Vec<_> = std::mem::take(&mut verdict.ledger.accounts).into_iter().collect();
    accounts.sort_unstable_by_key(|(key, _)| *key);
    for (key, Account { count, digests, from_afar, is_in_doubt }) in accounts {
        if (count, digests) == (0, 0) {
            continue;
        }
        if is_in_doubt {
            verdict.counts.skipped += from_afar;
        } else {
            verdict.add(Promise::C3.broken(format!(
                "the calls of callers {key} modulo {ACCOUNTS} did not run as acknowledged: {count} more answers than runs"
            )));
        }
    }
}
