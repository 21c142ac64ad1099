# brink-6: A few short stutters a second shut the queue of logins on a gateway that has room

**Status:** fixed

**Class:** hang or crash

An independent tester of heavy load (a model) found it. A gateway that was stopped for 50 ms four times a second kept 600 newcomers waiting for 23 s.

Any one round of over 90 ms counted as lateness, and each spell cut the rate of logins, whether or not anybody had logged in.
A thread now goes by the mean round, and cuts its rate only if a login has come since the last cut. [Room for logins](../room-for-logins.md) has the design and its cost.

`short_stutters_keep_nobody_out` in the gateway's tests shows the bug with `Bug::DoorGoesByLastRound` planted. The throttle has a test of spells without logins, which was not seen to fail.
The finder's script held in three runs of three, with median logins of 0.2, 1.2 and 1.5 s, against 23 to 24 s. The players' p99 was 138, 353 and 133 ms, against 137 to 186.

An edge still counts a frame as late if it comes 90 ms after the last, as most do in a sparse world. That matters only once frames have piled up there for three checks in a row.
