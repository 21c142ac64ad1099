# calls-1300: One caller's exchanges that wait for gifts take all of a zone's room for parked messages

**Status:** fixed

## How it showed

An independent tester of the fix of [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md) found it on real processes. Bob's zone was stopped. Mallory made 3,000 calls that each gave him an item and sent a request of 20 kB to a healthy row.
Ann, in Mallory's zone, then asked three players who stood in a healthy zone, and whose keys' home was the stopped one. None had answered after 8 s, where they took 0.05 s before. This breaks L3.
That fix caused it. If Bob's home was the stopped zone too, the fix of [calls-440](calls-440-snapshot-lacks-row-that-request-sent.md) had already done so.

## Cause

A step's message is parked until the step's rows have arrived, whatever room there is. It still counted against the room that all parked messages share, so Ann's messages joined the queue to the stopped home.
The queues between zones used to bound such messages. But a gift's first leg is released while the gift is still on its way. So nothing bounded the messages, or the records of gifts, which every picture of the zone carries.

## Fix

Messages that wait for rows take none of the shared room. They count against their caller instead, and so does each gift that has not landed, as 128 bytes (`UnderWay` in `crates/shard/src/gifts.rs`).
A caller may have a 64th of what is left of 256 MiB, which is just under 4 MiB, or about 32,000 gifts. Beyond that, its calls that make gifts in that zone are refused with the code `Limit`.
So are its calls that send messages, in every zone, since a request could make further gifts. A step of an exchange that has begun is never refused, and one transaction may take a caller past the bound.

## Test

`exchanges_that_wait_for_gifts_leave_others_room_to_go_round_a_stopped_home` and `a_caller_with_too_much_waiting_for_gifts_is_refused_until_they_have_landed` in `crates/shard/tests/shard/gifts.rs`.

On real processes, Ann's requests now take under 0.1 s after Mallory's calls, whether or not Bob's home is the stopped zone.

## Cost

A caller who is beyond the bound can neither give to a healthy owner nor send, until enough of its gifts have landed. A burst of that size is refused in a healthy world too.
The bound shrinks as the 256 MiB fill, down to 16 KiB. In a game whose requests send much, a few callers can fill them ([calls-1520](calls-1520-waiting-exchanges-get-others-refused.md)).
A gift that was lost with a zone's transactions counts against its caller for as long as its record stays.

## Review

An independent tester reran the first case, and saw the limit outlast a restart and a failover, and lift once the gifts had landed. It found calls-1520. It found the changes of the checker only stricter.
