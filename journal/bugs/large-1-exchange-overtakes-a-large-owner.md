# large-1: An exchange overtakes the large owner that it has moved

**Status:** fixed

## How it showed

An independent tester of large owners (a model) found it on real processes. A request moved a player of 44 MiB to an arena, whose `.replied()` did not find the player.

## Cause

A step's message waited only for the envelopes of that step. A large or detained owner is released by a later one.

## Fix

The source holds the message until that later envelope is acknowledged, also in an exchange that no call began. A zone in which a gift has reached a withheld owner holds the giver's next step.
Waiting for every withheld row would need no memory, but would let one detained player hold up all the exchanges at a border. Storing the step would need a new record. So the writer remembers it, and only a new writer waits for all.

## Test

In `crates/shard/tests/shard/withheld.rs`, the three tests whose names begin with `an_exchange`.

## Cost

An exchange that has had a row detained waits until the move is paid for, and its client may be told *unknown*.
