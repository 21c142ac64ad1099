# x-seed-17083: Seed 17083 once broke C8

**Status:** fixed

## How it showed

A reviewer of the repository and its history (a model) listed it. Seed 17083 broke C8 at e42a719 (`journal/simulating-edges.md`): five calls of one client were not refused, though their shard could not sync.

## Cause

A replay on that commit shows it. Two machines stopped at 1.4 s, before the directory had listed any gateway. An unlisted gateway holds a `Welcome` back until the player's zone has confirmed the player, and that zone had stopped.
The client sent those calls behind its `Hello`. The gateway kept them with the `Welcome`, and refused none, so the client gave up the silent connection after 2 s.

## Fix

Other seeds later showed the same cause, and it was fixed then: see "Calls that came with a `Hello`" in [earlier-bugs.md](../earlier-bugs.md), and [hooks-1943](hooks-1943-held-welcome-delays-a-refusal.md). A gateway refuses the calls that wait for a `Welcome` which it cannot give. That fix was not tried on the seed's own commit.

## Test

`a_call_that_has_waited_for_its_welcome_is_still_refused_within_two_seconds` in `crates/gateway/tests/gateway/presence.rs`, and `a_client_that_is_closed_without_a_welcome_still_gets_its_refusals` in `crates/edge/src/edge/tests.rs`.
