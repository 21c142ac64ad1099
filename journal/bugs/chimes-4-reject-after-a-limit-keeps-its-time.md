# chimes-4: `ctx.reject` after a caught limit does not use up its time

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of ticks and timers (a model) found it on real processes. A tick caught the error of a row that was too large, and called `ctx.reject`. After 10 s of that, the next run was given an `elapsed` of 10,500 ms where T4 says 500. No release had this bug.

## Cause

Two places turned the game's rejection into a failure. The sandbox did so if it had refused a value. `Transaction::run` did so if the run had met any obstacle, because it could not tell the game's rejections from the shard's own.

## Fix

The shard's own refusals get their kind where they are made, and no error that came from `ctx.reject` becomes one. That covers every limit and quota that a game can catch. The sandbox reports a rejection after a refused value as a kind of its own, so that a completing step still waits at that limit.

## Cost

None.

## Test

`a_run_that_the_game_rejects_after_it_has_caught_a_limit_uses_up_its_time` in `crates/shard/tests/shard/elapsed.rs`, with one limit of the sandbox and one of the shard. It was seen to fail without the fix. The finder's script failed before the fix, and holds with it.
