# calls-422: While the directory is stopped, no message goes round a stopped home

**Status:** fixed

## How it showed

This was part of the exception W5 to L3. With the directory and the home of a player's key both stopped, no message reached that player, although it and the sender stood in healthy zones.

## Cause

Only the directory told writers which zones had stopped.

## Fix

A writer also counts a zone as stopped once its own courier has asked in vain for that zone's writer for 3 s. What it has queued before then still waits, which is [calls-420](calls-420-early-message-waits-for-a-stopped-home.md).
The rest of W5 is [hooks-14](hooks-14-stopped-directory-and-zone.md).

## Test

`messages_go_round_a_stopped_home_while_the_directory_is_stopped_too`, in `crates/node/tests/node/stopped_zones.rs`.

## Cost

None.

## Review

An independent review read the fix, and found that a wrong guess only parks a message until the next answer from that zone.
