# Call records: once, in bounded room

**The problem.** A call that is sent again must get its first answer, on any shard that its row has since moved to. The
record must therefore travel with the row, cost next to nothing a call, and be bounded although anyone can invent sessions.
Everything here is reasoned, and tested in `crates/shard/tests/shard/calls.rs`.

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
