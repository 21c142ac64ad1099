# door-3: The runbook's ban by publishing `onAdmit` works only the first time

**Status:** fixed

## How it showed

An independent tester of access (a model) added a second player to the hook. Its open connection went on committing calls.

## Cause

A gateway asked for a new verdict only if the hook had appeared or moved. It cannot see whether the hook's code has changed.

## Fix

Every publish of a game with `onAdmit` asks for a verdict on every connection.

## Test

`every_publish_of_a_game_with_on_admit_tells_the_shards_who_is_connected_and_asks_for_a_new_verdict` in `crates/gateway/tests/gateway/presence.rs`. It used to assert that no verdict is asked for.

## Cost

The hook runs once for each connection at each publish, in a commit that was made anyway.
