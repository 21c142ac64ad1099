# replication-212: A machine that had run release 0.2.0 only by itself came back and stopped its replacement

**Status:** fixed

## How it showed

In the upgrade from 0.1, a machine started first and failed before any other node had heard from it. Its node was replaced. When the machine booted with this release, it took the id back,
as in [replication-15](replication-15-old-machine-ousts-replacement.md). An independent review found it by reading.

## Cause

Its table of incarnations counted as many moves as its map's version, and was raised by 2^31 like any other of release 0.2.0. The replacement knew nothing of that count, and had 2^31 and one.

## Fix

A table that names no other node is not raised.

## Test

`a_machine_that_ran_the_last_release_only_by_itself_does_not_oust_its_replacement` in `crates/node/tests/node/fencing.rs`.

## Cost

None.
