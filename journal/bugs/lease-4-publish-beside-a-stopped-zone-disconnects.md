# lease-4: Beside a stopped zone, a publish disconnects players of a healthy one

**Status:** open

## How it showed

An independent tester of the fixes (a model) froze one node at `--replicas 1`, and published a game with a slow `onAdmit`. 118 and 140 of a healthy zone's 200 idle players were disconnected. That breaks L3 and L4. Release 0.3 disconnects nobody.

## Cause

By reading, each connection needs its own zone's confirmation from 10 s after any zone has stopped. `renew_lease` sends no renewal while a verdict is pending, and throttled verdicts take longer than the hold.

## Fix

None has been tried. A renewal that asks for no verdict could be sent beside the pending one, but a connection keeps track of only one arrival at a time.

## Test

`testing/known-bugs/lease/4_publish_beside_a_stopped_zone_disconnects.py` is expected to fail.
