# plugs-8: `zonedb test` passed a test whose check never ran

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. `world.advance(5000).then(() => assert(false))` passed.

## Cause

After a test had ended, only its calls and messages were waited for.

## Fix

Its advances, connections and subscriptions are waited for too. Refusing an unfinished advance would have broken a test that races one against a call. Further advances are followed for two more virtual minutes, since they might never end.

## Test

`a_check_behind_a_wait_that_is_not_awaited_still_runs`, in `crates/zonedb/tests/cluster`.

## Cost

A test with an unfinished advance runs to its end.

## Review

An independent tester of the fix (a model) found that it followed only one advance (knots-7).
