# checks-920: A simulated link drops messages before it counts as congested

**Status:** fixed

## How it showed

A run of new simulator seeds found it. Seed 1030615 with `--focus huge` broke L1: a client still had no snapshot 28 s after the last fault.
Two threads of one gateway asked a node for pictures of the same zone, whose past had transactions of up to 22 MB. The ends of both were dropped, and both were asked for again twice a second.

## Cause

The fault is the simulator's. A node sends no part of a picture to a reader whose link is congested, and a real link is congested as soon as its socket leaves anything in the queue.
A simulated link was congested only once it was 100 ms behind. That is 125 MB at its speed, and its queue drops messages from 64 MiB on.

## Fix

A simulated link is also congested while its queue is half full. That is still much later than a real one. The queue's limit and the check of L1 are unchanged.

## Test

`pictures_that_are_larger_than_a_links_queue_arrive` in `testing/sim/tests/seeds.rs` runs that seed.

## Cost

None.

## Review

An independent review agrees that the model was wrong, and that the check is as strict: the new threshold still comes later than a real link's. On real processes, four owners of about 23 MB each were moved, and all 16 clients caught up.
That took from 3 s with one thread in the gateway to 19 s with eight, and a gateway received up to 2.8 GB for 94 MB of moves. Why has not been traced.
