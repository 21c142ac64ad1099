# proof-3: A search for history gave up before it had asked every replica

**Status:** fixed

## How it showed

An independent tester of the core (a model) found it by reading, and it was then shown on the cores. Two replicas had been rebuilt, and the third had all that a client had missed. The gateway never asked the third, so the client would be reset within the retention (S4).

## Cause

A gateway counts the replicas that lack the history which it seeks, and gives up when they are as many as the shard has. The count outlived a search that succeeded, so the next search could count the same replica again.

## Fix

A feed snapshot that has what was asked for ends the search, and clears the count. A replica still counts again within one search if all that have yet to answer are silent, since the search would otherwise never end while a machine is down.

## Test

`each_search_for_the_past_asks_every_replica` in `crates/gateway/src/feeds/tests.rs`.

## Cost

A later search may ask a replica again that has lacked the history before.
