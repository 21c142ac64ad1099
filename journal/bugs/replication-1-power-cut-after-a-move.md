# replication-1: A power cut just after a replica has moved stopped its shard for good

**Status:** fixed

## How it showed

A replica was drained from a node while the shard's disks were slow, and all power failed when the drain had ended. Every node came back with its disk, but the shard's
replicas waited for ever, and `zonedb stop-waiting` did not help.

## Cause

The map retires the old replica when the writer knows, in memory, that the move's last membership has committed. The power cut erased that news, though not the membership.
A starting replica refused to go on while the newest membership that a witness knew to have committed named a retired voter.

## Fix

The map's word now counts as the news of that commit. A starting replica hears all the voters that the map names, of whom one must have the membership in its log, and goes on
([restart-rule.md](../restart-rule.md)). The override can end that wait. Shards that are already stopped come back by the same rule.

The other way was to retire a replica only once a majority had stored the news. It was not built, because it would not bring back a stopped shard, and adds nothing to this rule.

## Test

- In `crates/node/tests/node/promotions.rs`: `a_shard_comes_back_from_a_power_cut_that_erased_all_news_of_a_moves_end` and `after_such_a_power_cut_an_operator_can_end_the_wait_for_a_lost_voter`.
- In the model of memberships: `it_finds_a_shard_that_waits_for_ever_after_a_power_cut`, and new bounds in `the_rule_holds`.
- In the simulator: `power_cuts_and_full_disks_that_are_aimed_at_moves_pass`. Every seed now also checks that no committed entry is replaced (`testing/sim/src/commits.rs`).

## Cost

A replica that is starting when the map records the end of a move asks its witnesses once more.

## Review

An independent review found no loss. It ran the rest of the model's wide bounds, and added bounds in which the map takes a voter back, or is one move behind. All pass.
So did 900 new seeds with `--focus power-cuts` and 600 with `--churn`. The model still has no snapshots.
