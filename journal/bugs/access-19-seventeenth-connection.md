# access-19 = clients-22 = edges-16: In a game with `onAdmit`, a player's seventeenth connection is turned away

**Status:** fixed

## How it showed

The seventeenth connection in ten seconds got `Unavailable`, although the limit is 32 on each gateway.

## Cause

A row has room for 16 open leases, and the `Welcome` waited for one.

## Fix

In such a game, the sessions that find a row full share one more lease at each gateway, which closes with that gateway's last connection of the player. A kick cannot name those sessions. So after a kick that finds such a lease, every new connection of that player waits until the kick's ten seconds are over.

## Test

- `sessions_that_find_a_row_full_are_admitted_and_keep_it_online_until_the_last_has_left` and `no_kicked_session_resumes_for_ten_seconds_however_many_there_are_and_whatever_the_clock_does` (shard)

## Cost

A player with more than 16 leases cannot connect for about ten seconds after a kick.
