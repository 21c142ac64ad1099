# hooks-15: While the directory is stopped, a gateway that is shut down stops `onDisconnect`

**Status:** fixed

## How it showed

An idle gateway was stopped with SIGTERM while the directory was down. No player went offline in 70 s.

## Cause

Only the directory could declare a gateway dead.

## Fix

A gateway says in its reports that it is stopping. A node gives it up 15 s after the last such report, whatever the map says.

A gateway that *crashes* during the outage is still waited for, and so is every gateway by a node that restarts during it. A node cannot tell that case from a partition in which the gateway goes on serving with the directory on the other side. It must choose between a late hook and a wrong one.

## Test

- `a_gateway_that_has_said_that_it_is_stopping_is_given_up_although_it_stays_on_the_map` (node)

## Cost

Messages between servers have changed.
