# access-3000: The first slices of many snapshots use up a gateway's memory

**Status:** fixed

## How it showed

The fixer of stress-2 (a model) had 1,000 guests subscribe to a result of 3,000 rows of 2.6 kB each. The gateway ran out of memory under a cap of 2 GiB within two seconds, in both of two runs.

## Cause

Beyond 128 MiB of drafts, a turn that would lengthen one went to the largest. But a client without a draft could always begin one, and a slice is counted in rows, so each first slice took megabytes.

## Fix

A draft that turns out to be long while there is no room is given up at once. Its client's turns then go to the largest draft too, until there is room. Short frames and small snapshots are made as before.

## Test

`the_first_slices_of_many_snapshots_stay_within_the_memory_for_drafts` in `crates/gateway/tests/gateway/isolation.rs`.

## Cost

Such a client's first slice is written twice.

## The runs after the fix

One edge thread and one gateway thread each had a cap of 2 GiB, on a busy machine. 1,000 guests of one address read nothing, while a signed-in player made a call every 0.1 s and waited to see it. That player kept its connection in each run.
The peaks are of resident memory, which is more than what the limits count.

| Each guest | Gateway's peak, MiB | Edge's peak, MiB | Player's longest wait, s |
|---|--:|--:|--:|
| Subscribes to that result, in JSON | 338 | 659 | 0.11 |
| The same in binary | 310 | 651 | 0.17 |
| The same with compression | 319 | 795 | 0.11 |
| Sends 7 MiB of a hello, in JSON | 33 | 599 | 0.11 |
| The same in binary | 34 | 608 | 0.09 |
| Makes 32 subscriptions with 60 kB of arguments, in JSON | 550 | 693 | 0.27 |
