# replication-1482: A lost map that arrives after the override leaves two maps with one version

**Status:** fixed

## How it ended

The override is gone, so the directory never goes back, and no version is used twice. `assert_waits_for_folders`, in `crates/node/tests/node/doubts.rs`, checks that the directory waits whatever an operator orders. [disk-identity.md](../disk-identity.md) has the rule. The sections below describe the earlier, partial fixes, which it replaced.

## How it showed

An independent tester of the fix for [replication-1260](replication-1260-a-directory-behind-its-nodes-map.md) found it on real processes, in 8 runs of 8. In a cluster of six nodes, one of the directory's replicas was cut off while the map changed 12 times. The other two died and were replaced at new addresses. The three remaining nodes had the newer map, and were paused until 5 s after `zonedb stop-waiting`. From then on `zonedb status` said that the directory was down, and showed the replacements as silent at their old addresses. Restarts did not help. If the three nodes woke before the override, the cluster recovered.

## Cause

The directory goes on from its older map, and lists the replacements under version numbers that the lost changes also have. A change names only its version, not the map that it follows. So when the other nodes return, the directory's nodes fetch just the lost changes with higher numbers, and apply them to their own map.

We asked each node for its map. All six had version 13. The directory's three had the new addresses and a writer, and the other three had the old addresses. No node fetches a version that it already has, so they never agree. By the code, the directory's map also lacks whatever the first lost changes did, which could be a publish or a move of a replica.

## Fix

`zonedb stop-waiting` now refuses to give up a former folder of the directory while any other node is silent, unless that node is named too or has been drained. The tester's first order is thus refused, and the same order works once the three nodes are back, since the directory then goes on from their map.

**What remains.** The nodes themselves still cannot tell two maps with one version apart. That matters if a node with the lost map returns although it was named, had been drained, or is not on the older map, or if a former folder that nothing awaited is put back afterwards. It also matters if the directory has lost changes in another way, such as two lost disks.

We tried having the directory's writer take its node's map whenever that is ahead, and not only when it is elected. The tester's case still failed in 2 runs of 2, because that map is already the mixed one.

We decided against raising the version, either after the override or when the writer takes its node's map. Every node would then take a map that lacks some committed changes. If one of those moved a replica, a healthy shard would be given a placement that it has left, and we could not show that this is safe.

What is left to try is a change of format. Each change would name a hash of the changes before it, and a node would fetch the whole map when that does not fit. The writer could then go on from the true lost map, which worked in a trial on the cores when that map arrived whole. Two maps that reach the same version independently need the hash in the nodes' reports too.

If the maps have parted, restart each replacement in turn with its folder and a new `--machine` name. That lists its address again, and it brought the directory back for all nodes in 3 runs of 3. It does not mend any other difference between the maps.

## Test

`the_directorys_former_folders_are_not_given_up_while_another_node_is_away`, in `crates/zonedb/tests/cluster/fencing.rs`, failed before the fix. `nodes_agree_on_the_map_if_a_lost_one_comes_after_the_override`, in `crates/node/tests/node/fencing.rs`, gives the order straight to a node. It shows what remains, and is expected to fail.

## Cost

The operator must bring up or name every silent node before the directory goes on. That includes other replacements, which show as silent at their old addresses while the directory waits.

## Review

An independent tester ran the first case, which failed before the fix and held after it. The same review's scripts, 125 random rounds under load, upgrades and restores lost nothing and never waited without end ([replication-1046](replication-1046-replacing-two-machines-at-once.md#review) has the details). The tester found two holes in the refusal, [replication-2000](replication-2000-an-early-override-escapes-the-refusal.md) and [replication-2001](replication-2001-a-former-folder-brings-a-second-map.md), which are fixed.
