# Call records: once, in bounded room

**The problem.** A call that is sent again must get its first answer, on any shard that its row has since moved to. The
record must therefore travel with the row, cost next to nothing a call, and be bounded although anyone can invent sessions.
What is not said to come from the simulator is reasoned, and tested in `crates/shard/tests/shard/calls.rs`.

**Three tiers**, each outliving the last: the outcomes that a session has not settled, its highest number, and the latest
birth of any call of a session that the row has forgotten. Losing a tier turns answers into *unknown*, never into a second
run. A walking player's record is one session with one outcome.

**Options that I dropped**
- *Eight sessions a row.* That is plenty for a player, but calls can be addressed to a shop or a boss. At 5,000 calls a
  second from different players the forgotten birth would be 2 ms old, and any call slower than that would be answered
  *unknown*. So a row keeps up to 4,096, and otherwise forgets only sessions that have been silent for ten minutes.
- *Testing the birth of strangers only.* A forgotten session can come back with a delayed call of a low number and a late
  birth. It is then no stranger, its highest number is low, and a repeat of its old call would run again. So every call that
  is above its session's highest number must be born after what was forgotten.
- *Trusting the birth.* The client states it. One session born next year, once forgotten, would shut every caller out until
  then. Refusing all births from the future would instead stop a shard whose own clock is slow. So sessions from the future
  may fill a quarter of a row's places, and only the older half is ever forgotten.

**Keys with no row** have records too, at their home, or a rejected call could succeed when it is sent again. They are swept
after ten minutes into one birth for the whole shard, which a row takes along when it first leaves.

## What the simulator found: wrong clocks

The guard against births from the future trusts the writer's clock. After about 30,000 seeds, seed 31203 set a node and a gateway
ahead at once, with the usual limits. The node swept a fresh record as ten minutes old. Once both clocks had been put right, the
player still got *unknown* for every call, and would have for up to two hours.

**First fix, which failed.** I kept forgotten births as up to four spans instead of one latest time, so that a moment of wrong time
would shut out only that moment. It kept calls from running twice, and the other seed that had shown the bug (22598) at once broke
C5 another way: call 71, long delayed and never run, ran after call 235. "Everything before" had been keeping the *order* too.

**Second fix.** One latest time again, but a writer now ages sessions by time that it has seen pass: no step of its clock counts for
more than a second, and it forgets only what is older than its lowest reading in a whole period of ten minutes. And a client
keeps its births from going back when it moves to a gateway whose clock is up to 20 s behind.

**What is left.** A bounded record must rest on clocks or on bounded delay. No call ever runs twice, whatever the clocks do. But once
a row has forgotten a session, a clock that is *still* wrong, or was for over ten minutes, can get its calls answered *unknown*; and an attempt
that was delayed for all that time, and born by a clock over 20 s off, could run out of order. So where the simulator combines clocks
that are hours out with rows that forget within seconds, as in seed 22598, it excuses those two things, and nothing else.
