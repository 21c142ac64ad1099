# checks-10: A zone was excused for giving up its majority at any time during an outage

**Status:** fixed

## How it showed

In 2 of 1,400 simulated runs, a writer began a swap of replicas within 11 ms of the failure of two machines, and its zone stopped. The check of L3 would have excused that however late the swap began.

## Cause

`Outages::judge` recorded an outage whenever a group's newest membership had no majority.

## Fix

It does so only in the first second of the outage, by when a writer has noticed it.

## Test

`a_group_is_excused_for_giving_up_its_majority_only_before_its_writer_can_have_noticed_the_outage`.

## Cost

The price of joint consensus remains. While a replica is being swapped, a zone needs a majority of both its old and its new replicas. If the machines of the newcomer and of a replica that stays fail together just then, the zone stops until one is back, although two of its three old replicas are alive.

## Review

An independent review found the check stricter than before.
