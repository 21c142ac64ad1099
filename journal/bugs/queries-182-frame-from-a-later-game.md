# queries-182: Just after a publish, a frame can show a variant as `""`

**Status:** fixed

## How it showed

`testing/audit/record/run --seed 5152 --with growth loads --set '{"churn": 0.3}'` reported R1 and S2 for one change.
A publish added a variant and a column, and a call used both at once. A client whose gateway still had the older game was sent that change, with `""` for the variant and without the column.
The new game and a reset followed 50 ms later, and the result was then true again.

## Cause

A shard's feed did not say which game had written it, so a gateway sent changes that a later game than its own had made. `docs/protocol.md` described the empty name, but R1 promises a true result after every frame.

## Fix

Each batch and each part of a picture carries the latest game that its shard has met. A gateway with an earlier game does not take it. It closes the feed, and opens it again from the same position after 50 ms. It gets the new game meanwhile, as it gets any map.

## Test

- `nothing_that_a_later_game_may_have_written_is_shown_before_the_gateway_has_that_game` (gateway)
- `a_feed_says_which_game_has_written_it_even_if_its_node_lacks_that_game` (node)

On real processes, with one row that changed every few milliseconds, 18 frames in 20 publishes showed the empty name before the fix, and none after it. The longest gap between two frames rose from 60 ms to 120 ms.

## Cost

At a publish, the streams of a gateway that hears of it late pause until it has, normally for at most about 200 ms. A feed's messages between servers are one byte longer.

## Review

An independent review read the fix, and ran 60 new seeds of games that grow at each publish, which passed. So did `testing/audit/record/run --seed 28001 --seconds 40 --with growth jumps`.
