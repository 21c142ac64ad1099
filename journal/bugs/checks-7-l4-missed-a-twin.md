# checks-7: The check of L4 took a shard for reachable while its writer was a twin

**Status:** fixed

## How it showed

In two simulated runs, a replaced node's old process stayed the writer of a player's shard. No gateway could run `onAdmit`, and the check blamed the edge for closing the client.

## Cause

The simulator lets no gateway reach a twin, but did not count the twin's node as troubled.

## Fix

A shard counts as out of reach while a twin leads it. The simulator still never lets a gateway reach a twin.

## Test

`only_the_groups_that_a_twin_leads_count_as_troubled_and_only_while_it_runs`.

## Cost

None.

## Review

An independent review found the first fix weaker than L4, because it excused every shard of the twin's node. It now excuses only those that the twin leads.
