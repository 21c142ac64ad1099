# backup-31: The agent missed that an idle shard had gone back and grown to the same position

**Status:** fixed

## How it showed

It was found by reading. In the test, moments had the row that the shard had lost, and lacked the one that replaced it.

## Cause

A survey had only positions, and a log is compared only when there is more of it.

## Fix

A survey has the logical timestamp of each replica's last transaction. The agent starts over if a shard is behind, or differs from, what it has copied or what an earlier survey found.

## Test

`an_idle_shard_that_has_gone_back_and_grown_to_the_same_position_is_noticed`, in `crates/backup/tests/moments`

## Cost

A survey, which is a message between servers, has one more number for each replica.

## Review

An independent review looked for false alarms. It killed nodes nine times under an agent, in a busy world and in an idle restored one, and the agent never started over. It did not make a shard go back.
