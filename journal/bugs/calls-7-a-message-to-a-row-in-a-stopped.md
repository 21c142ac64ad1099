# calls-7: A message to a row in a stopped zone can circle between two healthy zones at full speed until that zone is back

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A row goes from its home to a second zone and on to a third. The third stops before the home has taken its notice, as it can when the home was down just before. After a minute the second zone forgets where the row went. From then on the home sends each message for that row to the second zone, which sends it back. In a test of the shard alone, one message made two transactions in every round, for all 1,000 rounds. Nothing is lost, but any number of messages can join in, and they count towards the 4 MiB at which calls over that border are refused.
This breaks L3. It was shown only in that test, and not on real processes.
`prune_pointers` in `crates/shard/src/chores.rs` drops a pointer after 60 s without knowing that the home has a newer one, and `deliver` in `deliveries.rs` forwards without any count or pause. Neither hop is to a stopped zone, so the message is never parked.
Let a zone tell the home where the row went before it drops a pointer. Or park a message that has come from its row's home and would go straight back.

## Fix

No fix has been tried yet.

## Test

None yet.
