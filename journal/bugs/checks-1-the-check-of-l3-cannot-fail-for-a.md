# checks-1: The check of L3 cannot fail for a call, because a refusal counts as a prompt answer

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A call that a stopped shard holds up is refused after 1.5 s, and the check complains only of a wait of more than 3 s. It also excuses the home of the call's row and every shard that ever held that row, although L3 says that such a home is not touched.
With a planted bug, in which a gateway never asks the nodes for a row whose home has stopped, 0 of 100 seeds of `--focus shared-outage` fail. With a check that judges refusals, 61 of those 100 fail.
On the code as it is, that stricter check fails 15 of 1,500 runs, most of which were timed. In each, calls to running shards are refused because the gateway is not yet known to every node, which is one of the exceptions of checks-2.
The cause is `call_was_prompt` and its `may_know` in `crates/checker/src/promises/progress.rs`. Count an `Unavailable` refusal or an *unknown* as a wait that is too long, and excuse only the shards that held the row during the wait.

## Fix

No fix has been tried yet.

## Test

None yet.
