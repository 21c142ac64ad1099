# k-ban: A player who is banned without a kick plays on

**Status:** fixed
**Class:** security hole

## How it showed

A reviewer of the documents and the code (a model) listed it. With no fault, the player keeps its connection until the next publish, reconnect or move. [checks-5](checks-5-a-move-needs-the-players-shard.md) is the same beside a stopped zone.

## Cause

`onAdmit` ran only at those times.

## Fix

The gateway has the shard [recheck](../rechecks.md) each connection every three or four seconds. That sees whatever the hook reads: the player's rows, shared tables, the time and the connection's claims. Calls do nothing for it.

## Cost

In a game with `onAdmit`, each connection makes one more request in that time, which takes no commit. A slow hook is run less often. A hook that is meant for newcomers only now puts out those who are connected within seconds, where it did so at their next resume, move or publish. The shard cannot tell such a refusal from a ban, so the changelog has a step, and the guide to access a way to write such a hook, which `a_hook_that_accepts_whoever_is_online_turns_away_only_newcomers` tests. No hook of release 0.5 can write, so more runs change no data.

## Test

`a_player_who_is_banned_without_a_kick_is_forbidden_within_five_seconds` in the gateway's `presence.rs`, `a_recheck_takes_a_transaction_only_to_refuse` in the shard's `throwing.rs`, and on real processes `a_player_who_keeps_calling_is_put_out_by_a_ban_without_a_kick_and_then_commits_nothing` in `access.rs`. The last was seen to fail without the fix, and the others were not run so. The bug's old script also held without it, since its silent client lost its connection anyway. A copy that calls five times a second still committed 10 s after the ban without the fix, and was put out after 3.1 s with it.
