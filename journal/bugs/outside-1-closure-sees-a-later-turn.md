# outside-1: A closure in a loop sees a later turn's variable

**Status:** fixed

## How it showed

An independent tester of what zonedb is built on (a model) found it on real processes, by comparing games with Node 20. A call kept a closure for each of the prizes 100, 50, 20 and 10 in a loop with `continue`, and committed 0, 100, 0 and 20.

## Cause

QuickJS detaches a captured variable from its stack slot when control leaves its scope. `continue` in a `for (;;)` loop jumped past that, and an exception never does it.

## Fix

No release of rquickjs has a fix, and neither has QuickJS-ng at `fb0deb2`, so [the engine is vendored](../../vendor/rquickjs-sys/README.md). `continue` now goes to the end of the body.
Entering a scope detaches whatever its last visit left, so the way in which a scope was left no longer matters. That also covers a `catch` parameter, and a `return` that a `finally` overrides.
Rewriting such loops at the publish was the other option. It would not have cured games that are already published.

## Test

`each_turn_of_a_loop_has_its_own_variables_however_it_ends` in `crates/script/tests/logic/language.rs`. `generated_programs_agree_with_node` compares generated programs that have this shape with Node.

## Cost

One more instruction for each captured variable when a block is entered, which was not measured. The repository gains 3.3 MB of sources.
