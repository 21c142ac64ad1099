# brink-9: A storm of idle logins has no brake

**Status:** fixed
**Class:** hang or crash

An independent tester of heavy load (a model) found it. 50,000 idle clients had not all logged in after 100 s. Streams were starved for 65 s, and connections were lost and made again.

A thread limited logins only while its clients made calls, because [a pause at the first lateness wasted time](../queue-of-logins.md#measurements) in an idle world. It now limits them without calls too, once its rounds or its snapshots wait 0.6 s. It then still has work for the whole pause.

In `a_storm_of_idle_logins_is_let_in_no_faster_than_its_snapshots_are_made`, in the gateway's tests, 12,000 log in. At most 3,682 lack their results at once, against 8,469 with `Bug::IdleLoginsHaveNoBrake` planted. The last has its own after 8.1 s either way.

On real processes, 12,000 idle clients with friend lists came to one gateway over TLS within a second. In one run each on a busy machine, the median had its results after 10 s, against 13 before, and the last after 25 s, against 21. Each opening of the queue still let in about 4,400, so the brake is coarse. The finder's storm needs a whole machine, and was not repeated.
