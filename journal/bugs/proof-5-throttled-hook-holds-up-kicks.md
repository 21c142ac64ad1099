# proof-5: A throttled `onDisconnect` held up the repeats of other players' kicks

**Status:** fixed

## How it showed

An independent tester of the core (a model) found it by reading, and it was then shown on the cores. While a zone's `onDisconnect` was throttled, the zone repeated no kick. So a player whose gateway had missed the first message stayed connected (A3).

## Cause

Kicks are repeated by the review of leases, which stopped as a whole whenever the hook had to wait.

## Fix

Only a review that would run the hook waits for it, and each scan puts those last. A kicked player's own hook runs only once no gateway has a connection of that player, so that kick can wait.

## Test

`a_kick_is_repeated_while_the_disconnect_hooks_of_others_are_throttled` in `crates/shard/tests/shard/leases.rs`.

## Cost

Each scan looks once more at the leases that are due for a review.
