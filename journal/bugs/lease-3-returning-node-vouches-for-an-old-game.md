# lease-3: A node that came back from a partition vouched for the game from before a publish

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) cut off a machine with a node and a gateway during a publish, on a network with 60 ms between nodes. As the partition healed, a waiting subscription got an unmigrated value, in five of five runs.

## Cause

The node heard a leader before it had the new map. It was then no longer stranded, and its word renewed [the gateway's lease](surge-2-paused-gateway-serves-unmigrated-rows.md).

## Fix

A node that has been stranded for over a second vouches for nothing in the 3 s after that. Other nodes can vouch meanwhile.
This rests on time: it fails if the node hears a leader for 3 s and still lacks the map, while the gateway reaches no node that has it. To demand the directory's word instead would stop subscriptions while that is stopped (L3).

## Test

`a_node_that_was_stranded_for_long_vouches_only_once_it_has_had_time_to_get_the_map` in `crates/gateway/src/map_age.rs`.

The tester's script has since found no unmigrated value in three runs of twelve rounds.
Twice before, it had given up on its wait of 60 s for a whole cluster. Those runs were not recorded, but traced runs show a cause that does not involve this fix. The script cuts the same links in every round, and a detour is kept beside a link that comes and goes, for a time that doubles up to 64 s (`crates/health/src/backoff.rs`). `status --check` reports a cut link meanwhile. The waits grew from 2 s to as much as 49 s, and all ended.

## Cost

After an outage in which a gateway's nodes knew of no leader for over a second, new subscriptions can wait for 3 s more. Those that resume do not.
