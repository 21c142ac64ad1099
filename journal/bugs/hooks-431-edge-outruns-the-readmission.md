# hooks-431: An edge moved a client on just before each gateway would have let it in

**Status:** fixed

## How it showed

With the fix of checks-5, 2 of 300 seeds of `--focus kicks` broke L4 in this way. An edge closed a client whose own shard had no writer, although a gateway was usable.

## Cause

A gateway waited 200 ms for a verdict before it went by the client's earlier admission. An edge that is short of time tries another gateway after 200 ms too.

## Fix

The gateway waits 50 ms. In a third seed the check was wrong: the player had just been kicked, so no gateway could go by its earlier admission (A3). The check of L4 now excuses a connection whose player has been kicked since it was dialled, at a gateway that remembers the kick.

## Test

`an_admitted_player_is_welcomed_before_an_edge_that_is_short_of_time_moves_it_on`

## Cost

A moved client is more often welcomed before the new verdict of `onAdmit`. A rejection still ends its connection.

## Review

An independent review found the excuse right but too wide. It covered connections that were dialled after the kick, and rested on the gateway's word alone. The simulator now notes for itself when each kick is first sent. 600 new seeds of `--focus kicks` broke no L4.
