# hooks-3: A clock that jumps ahead runs `onDisconnect` for a connected player

**Status:** fixed

## How it showed

A row moved to a node that had never heard the player's gateway. That node's clock was put forward by 20 s, and the player was deleted while it was connected.

## Cause

A lease measured its gateway's silence as the difference of two wall clocks.

## Fix

The lease stores how much silence has been counted, and each writer adds to that by its own steady clock (`crates/shard/src/stopwatch.rs`). The ten seconds for which a kick is kept are counted in the same way.

## Test

- `a_clock_that_jumps_ahead_does_not_shorten_the_wait_for_a_silent_gateway` and `a_new_writer_carries_on_counting_a_gateway_s_silence` (shard)
- `it_finds_a_jump_of_the_clock_that_sees_a_player_off_early` (simulator). Its check of absences now also runs under wrong clocks

## Cost

Stored leases and kicks have one new variant each, and old ones still read. Each player of a dead gateway costs up to four more small transactions. A failover loses up to 4 s of the count, which makes the hook that much later.

## Review

An independent review reran the case that first showed the bug on real processes, and it held. It tried no new variant.
