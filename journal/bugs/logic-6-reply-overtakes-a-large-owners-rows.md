# logic-6: The guide's trade loses gold if a player who owns over 40 MiB walks on

**Status:** fixed

## How it showed

Bob had been sent 45 MB of offers. He accepted a trade and walked over a border. Ada paid 50 gold that nobody got, and her three items stayed in escrow.

## Cause

A large owner moves alone, and its rows follow in steps. The reply overtook those, so `.replied()` did not find the items.

## Fix

The source tells the destination that a large owner is coming, and again when its last row has come. In between, both zones withhold the owner and its rows: no run finds them, and their calls, messages, timers and hooks wait.
For the game's logic that is an ordinary move in transit. Nothing can move the owner on meanwhile, so the steps go straight to its zone.

Holding only the owner's messages would have let other rows' runs and ticks see it half moved. Stopping the destination's logic would have let a stopped source stop it too.

## Test

In `crates/shard/tests/shard/completing.rs`: `no_completing_step_overtakes_the_rows_of_a_large_owner` and `logic_finds_a_large_owner_that_moves_with_all_its_rows_or_not_at_all`. In the simulator: `it_finds_a_reply_that_overtakes_its_owners_rows`.

## Cost

A large owner's calls wait, or are refused, until its rows have arrived. The log has new notes, errands and envelopes. A move that an earlier release had begun ends in the old way.

## Review

An independent review read the withholding for races with gifts, leases, failovers and restores, and reran the script. It found nothing new. The checker's C4 excuses only owners of over 48 rows under `--focus owners`,
so no earlier check is weaker. That excuse stands for [logic-131](logic-131-subscribers-see-a-large-owners-steps.md), and must go with it.
