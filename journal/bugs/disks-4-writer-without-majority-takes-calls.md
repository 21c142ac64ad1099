# disks-4: A writer whose only live follower is waiting takes calls that it must refuse

**Status:** open

## How it showed

An independent tester of disks and clocks (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** PROMISE. **It takes:** one node that is down, and a crash of a second that is started again within 500 ms. The packaged systemd unit waits for a second, so it takes a quicker supervisor.

**Promise.** C8: "A call that is made two seconds or more after the shard lost its majority is refused, within two seconds of each attempt."

**Seen,** with `4_writer_without_majority_takes_calls.py`. A call to a quiet zone, 6 s after the restart, ends as `unknown` after 10 s. Until that call, the status shows the zone with a writer and no stall. It showed in 3 of 3 runs. In the control, the node stays down for 2 s, and the call is refused after 1.5 s.

**Cause.** `tend_leading` in `crates/consensus/src/leading.rs` counts a follower if its *node* is up and its disk is not blocked. The restarted replica takes no part, and says so with each `Inquiry`. This is replication-17 by another road.

**Elsewhere.** By reading: followers that come back doubted within 500 ms, and a follower that is fetching a snapshot when the other dies.

**Direction.** Count a follower only if it has answered since it last inquired or was offered a snapshot, and decline calls without such a majority.

## Test

`testing/known-bugs/disks/4_writer_without_majority_takes_calls.py` is expected to fail.
