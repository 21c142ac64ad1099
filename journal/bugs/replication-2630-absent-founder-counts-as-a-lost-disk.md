# replication-2630: A founder that has yet to start counts as a lost disk

**Status:** fixed

## How it showed

Simulator seed 880016 ended with a node that was not ready (L1). One of a shard's three founders answered the other two and was then cut off, so they founded the shard without it.
Before it had caught up, another founder's disk was rolled back. The shard then waited for a folder for good, after one bad disk. No call was lost.

## Cause

A replica that starts empty is doubted until its log reaches its floor, and only one that finds its group still unfounded is spared. A founder that comes late is thus doubted like one whose disk has been emptied,
although it has never acknowledged anything. With one bad disk besides, the doubted replicas are a majority. The rule for that is new since `23e19fe7`.

## Fix

A group elects its first leader only once every founder has started, and so has its first entry on disk (`crates/consensus/src/founding.rs`). No founder can then find its group running unless it has really lost its disk.
It would be unsafe to trust every replica that is made from a first map, since an emptied node can get that map from a peer that is behind. Storing which answers the founders had counted would need a saved state without a log (reasoned).

## Test

`a_shard_outlives_one_disk_although_a_founder_has_yet_to_start` in `crates/node/tests/node/doubts.rs`. It used to wait for calls while the founder had not started, which the fix rules out, and now waits for them afterwards.

## Cost

Founding already waited for an answer from every founder, and now needs each for one sync longer. `zonedb stop-waiting` ends both waits, and a founder that it names comes back doubted.
