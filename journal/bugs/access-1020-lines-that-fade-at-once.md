# access-1020: One player freezes the views near it in Driftmere, with lines that fade at once

**Status:** fixed

## How it showed

An independent tester found it on real processes. A guest said 60 KB with a `ttl` of 0, 60 times a second. After 25 s the view of a player beside it, on a link of 16 Mbit/s, was 18 to 20 s behind.

## Cause

The limits of [access-8](access-8-one-guest-makes-a-place-in-driftmere-unviewable.md) count the lines that stand in a zone. A line that has faded before the next is said was never counted, though every viewer must download it.

## Fix

Every line lasts at least 1 s, and every player has at most 4 KiB of chat in a zone. So it can say 4 KiB a second in each zone.

At first only guests had this rule, because the simulator, the audit and `workloads/hosts.toml` play as signed-in players who say lines of 1 ms, or 160 KB a second. They now publish Driftmere with two constants raised, so their load is unchanged.

## Test

In `crates/script/tests/logic/driftmere.rs`, `a_guest_cannot_flood_others_with_lines_that_fade_at_once` and `a_signed_in_player_cannot_flood_others_with_lines_that_fade_at_once` fail without the fix.

One test of the TypeScript client needs a line of 40 KB, which it now loads. The client that it tests, and what it asserts, are unchanged.

## Cost

Nobody can say a line of over 4 KiB, or one that lasts under 1 s.

## Review

An independent tester reran the first case against the rule for guests, with variants that had a `ttl` of 1 s, and all held.
