//! Calls in a run that is checked in parts, where no part has the log of every shard that its clients reach.
//!
//! Each acknowledgement is added to its caller's account, and each call in an audited log is taken off. A digest
//! covers the call, its arguments, its place and its outcome. So an account that does not balance shows a call that
//! was lost, ran twice, ran though it was refused or was answered wrongly, though not which one.

use crate::calls::{CallStory, outcome_told};
use crate::ledger::{ACCOUNTS, Account};
use crate::truth::{History, digest};
use crate::{Promise, Transcript, Verdict};
use zonedb_model::CallId;
use zonedb_protocol::At;

/// A call's entry is the sum of this and [`answered`], since an exchange may conclude in another part's shard.
fn asked(call: CallId, asked: u64) -> u64 {
    digest(&(call, asked))
}

fn answered(call: CallId, at: At, outcome: u64) -> u64 {
    digest(&(call, at.shard, at.position, outcome))
}

pub fn enter_runs(history: &History, verdict: &mut Verdict) {
    let Some(audited) = &history.setting.audited else { return };
    for run in history.runs.iter().filter(|run| audited.contains(&run.at.shard)) {
        let outcome = if run.has_asked { 0 } else { answered(run.call, run.at, run.outcome) };
        let digests = asked(run.call, run.asked).wrapping_add(outcome).wrapping_neg();
        verdict.ledger.account(run.call.caller).add(Account { count: -1, digests, ..Account::default() });
    }
    for conclusion in history.conclusions.iter().filter(|it| audited.contains(&it.at.shard)) {
        let digests = answered(conclusion.call, conclusion.at, conclusion.outcome).wrapping_neg();
        verdict.ledger.account(conclusion.call.caller).add(Account { digests, ..Account::default() });
    }
}

pub fn enter_call(history: &History, client: &Transcript, story: &CallStory, verdict: &mut Verdict) {
    if history.setting.audited.is_none() {
        return;
    }
    let account = verdict.ledger.account(client.caller);
    let told = story.acknowledgements().find_map(|(_, at, answer)| Some((at, outcome_told(answer)?)));
    let Some((at, outcome)) = told else { return account.is_in_doubt |= !story.was_always_refused() };
    let call = CallId { caller: client.caller, session: client.session, number: story.number };
    let (digests, from_afar) = (
        asked(call, story.asked).wrapping_add(answered(call, at, outcome)),
        history.timeline(at.shard).is_none(),
    );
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
        // A call that ran in a log with a gap has not been taken off.
        if is_in_doubt || verdict.counts.logs_with_gaps > 0 {
            verdict.counts.skipped += from_afar;
        } else {
            verdict.add(Promise::C3.broken(format!(
                "the calls of callers {key} modulo {ACCOUNTS} did not run as acknowledged: {count} more answers than runs"
            )));
        }
    }
}
