# latch-9: A running gateway exits when it misses a rotation, if it began before the world's first guest

**Status:** fixed

**Class:** other broken promise

Found by an independent tester of sign-in (a model). Release 0.5 has the bug too.

## How it showed

A gateway that had been ready for 20 seconds, and had had no guest, missed a rotation of the signing secret. When a guest of the new secret came, it exited and advised `--abandon-guests`. The manual says that it warns, and stops only at its start.

The test of [sockets-1](sockets-1-lagging-gateway-replaces-guests.md) had met this exit, and its workload had been changed to avoid it. That change is undone.

## Cause

`SignIn::take_record` took "no secret has been found on record yet" for "this is the first reading". A gateway that had read the record before there was one passed for a starting one for as long as it had no guest.

## Fix

The gateway notes that it has found no record, and stops only if its first reading names a secret that it lacks.

## Cost

A gateway that starts with a wrong secret before the world's first guest now warns and leaves guests to the others, where it used to exit at its first guest. It cannot tell that from a missed rotation.

## Test

`a_gateway_that_has_had_no_guest_runs_on_when_it_misses_a_rotation` in `crates/zonedb/tests/cluster/rotating.rs`, which failed with a gateway that lacks the fix. The finder's script holds.
