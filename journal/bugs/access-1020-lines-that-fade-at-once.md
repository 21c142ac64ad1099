# access-1020: One player freezes the views near it in Driftmere, with lines that fade at once

**Status:** partly fixed

## How it showed

An independent tester found it on real processes. A guest said 60 KB with a `ttl` of 0, 60 times a second. After 25 s the view of a player beside it, on a link of 16 Mbit/s, was 18 to 20 s behind.

## Cause

The limits of [access-8](access-8-one-guest-makes-a-place-in-driftmere-unviewable.md) count the lines that stand in a zone. A line that has faded before the next is said was never counted, though every viewer must download it.

## Fix

A guest's line lasts at least 1 s, and a guest has at most 4 KiB of chat in a zone. So it can say 4 KiB a second in each zone.

What is left: a player who has signed in can still do this. The same rule for everybody was considered and not built, because the simulator, the audit and `workloads/hosts.toml` play as signed-in players
who say lines of 1 ms, or 160 KB a second, and would no longer load the system as they do. Such a player is known to the operator, who can stop issuing its tokens.

## Test

In `crates/script/tests/logic/driftmere.rs`, `a_guest_cannot_flood_others_with_lines_that_fade_at_once` fails without the fix. `a_signed_in_player_cannot_flood_others_with_lines_that_fade_at_once` is expected to fail.

One test of the TypeScript client needs a line of 40 KB, so its speaker now signs in. The client that it tests, and what it asserts, are unchanged.

## Cost

A guest cannot say a line of over 4 KiB, or one that lasts under 1 s.

## Review

An independent tester reran the first case, and variants with a `ttl` of 1 s, and all held. It found the changed TypeScript test as strict as before.
