# backup-14: Over a slow link the agent never completed a snapshot

**Status:** fixed

## How it showed

On a link of 8 Mbit/s and a world of 16 MB, 89 MB passed in 90 s and no snapshot was stored. `zonedb load` failed over 4 Mbit/s.

## Cause

The agent asked for four pieces of 1 MiB at once, gave each 2 s, and then threw the transfer away while the old answers still filled the link. A load sent 64 parts at once, and sent each again after 5 s.

## Fix

The agent asks for pieces that the link carries in about 0.4 s, so surveys keep their time and moments go on being stored. A request does not time out while a large message from its node is arriving.
A transfer whose request is lost goes on where it stopped, and a node keeps an unfinished snapshot for 30 s. A load sends fewer parts at once while they take over a second.

## Test

`snapshots_come_over_a_slow_link_and_leave_room_for_surveys`, `a_large_transaction_comes_over_a_slow_link`, `loads_go_one_at_a_time_while_they_are_slow_and_many_at_once_when_they_are_quick_again`

## Cost

The request for a snapshot has one more field. Snapshots and loads take a few more round trips to reach their full speed.

## Review

An independent review loaded 16 MB over links of 4 Mbit/s and 1 Mbit/s. That took 37 s and 134 s, and no part was sent twice.
