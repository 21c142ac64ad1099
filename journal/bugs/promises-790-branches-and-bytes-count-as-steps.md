# promises-790: A run with far fewer than a million calls and turns of loops can be rejected for its steps

**Status:** withdrawn

## How it showed

A developer found it by comparing the limits of a run with those that release 0.2 documented: "a million steps (calls and turns of loops, with a row read or written worth some fifty)".
A loop with twenty `if`s is rejected before its 200,000th turn. Large rows and large allocations cost further steps too. Release 0.2 charged more for branches and rows, and its documents did not say so.

## Cause

This is what is left after [promises-6](promises-6-a-run-is-rejected-after-half-of-its.md) and [logic-25](logic-25-a-run-cannot-write-the-8-mib-that.md). A step includes only about nine branches.

## Fix

The code is unchanged, and the sentence is withdrawn. `docs/game-api.md` gives the price of each kind of work.

One attempt was built and undone. It charged no steps for branches, bytes or lines of the log, and left those to the limit of 250 ms. The test then passed.
But an endless loop that logs or reads a large row then held its node for the whole 250 ms, where it had been rejected within 10 ms, so a few guests could get bystanders' calls refused.
That was [logic-1200](logic-1200-free-steps-let-guests-hold-a-node.md), and is worse than a rejection of the caller's own call. A lower price for each further branch would move the limit, and would not remove it.

## Test

`each_kind_of_work_costs_its_documented_steps`, in `crates/script/tests/logic/bad_logic.rs`, holds the prices to within a tenth.
`a_run_can_make_half_a_million_turns_of_a_loop_with_many_branches`, in `crates/shard/tests/shard/shortfalls.rs`, is expected to fail.

## Cost

None.
