# hooks-231: `onDisconnect` can run up to 2 s after its player has come back

**Status:** open

## How it showed

A review of [hooks-2](hooks-2-old-reports.md) found what is left of that bug. A player who has been away for over ten seconds comes back and is welcomed. If the news is delayed, the hook that was owed for the absence can still run in the next 2 s, and `onConnect` follows.

The hooks alternate (C10), and the player's calls to its own row run after both. But release 0.2 promised that `onDisconnect` never runs for a player who is connected.

## Cause

A gateway welcomes a player without waiting for the player's zone. The zone's writer judges by the gateways' last reports, which are up to 2 s old.

## Fix

None is possible while a welcome does not wait for the zone. However new a report is, the player can be welcomed after it was sent, and the writer sees the same messages as if the player had stayed away. So it must either run the hook or never run it for a player who has gone. If every welcome waited, a player whose own zone is stopped could not use healthy zones, which breaks L3. A game with `onAdmit` makes that choice, and does not have this bug.

## Test

`a_player_who_has_just_come_back_from_a_long_absence_is_not_seen_off` (node) is expected to fail.

## Cost

None.
