# replication-2633: Some simulated worlds stay stopped

**Status:** fixed

## How it showed

Of about 17,000 seeds, 11 ended with a node that was not ready 28 s after the last fault (L1). They are 7400965, 7401196, 7402518, 7402648, 7402705, 7402953, 7409687, 7410493 and 7412788, with 7300134 of `--focus backup` and 7300035 of `--focus shared`.
Each of the first nine has a disaster, in which two disks go bad at once. The other two were not examined.

In seeds 7400204 and 7400334 the world was never loaded. The first has faults during its founding, among them a step of one clock.

## Causes

A failed run's trace now ends with every replica's state, which showed four causes.

1. **An adoption was lost under a clock that was behind** (four seeds, fixed). The adopted folder's process began with an earlier start than its replacement had. It took the replacement's version for one since the adoption, and doubted itself.
   Now the first process after an adoption dates the adoption anew for as long as no peer has accepted it. Two processes that followed the same start under such a clock also both took the next microsecond, so their disks' versions
   had one name. The step is now drawn from the nonce.
2. **The simulator's operator waited for a replica that had left its group** (four seeds). The directory was stopped, so its map still named that replica. The operator now goes by the group's own writer. It thus puts folders back in more cases than before, and the checks are unchanged.
3. **The simulator's operator corrected no clock during the founding** (two seeds). It now follows the same runbook there as after the storm.
4. **Old evidence doubts a replica again** (7402953, fixed). A node keeps the version from before its lost disk until all its replicas have started. After a restart, a peer that has heard nothing since makes it doubt them all, also those that had caught up.
   This was inferred from the seed's end, and then reproduced in the test below. Each replica now stores the start in which its doubt last ended, and a version of an earlier process is no evidence against it. A later version than the first that a node hears of now doubts its replicas again.

The seeds of the two foci pass too, and were not traced.

## Test

`a_replica_that_has_caught_up_is_not_doubted_again_for_the_same_lost_disk` in `crates/node/tests/node/doubts.rs` shows the fourth cause. The test before it covers the first cause.
