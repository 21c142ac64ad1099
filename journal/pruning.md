# Who deletes from a backup

## The problem

An agent expired an earlier timeline if the two had [a data folder in common](timelines.md#whose-timeline-it-is). A clone of whole disks at the world's addresses has the same folders, inodes included, so its agent deleted the real world's last moments ([backup-11](bugs/backup-11-copy-takes-the-backup.md)).
A clone of running machines needed no such luck. It has the world's timeline, and once its logs were trimmed, its agent started over in that timeline and expired the world's moments. Each had been called unfixable, because the clone and the world send the same bytes.

That argument proves that no rule can tell them apart. It does not prove that the agent must delete.

## The options

| Option | What became of it |
|---|---|
| A finer test of ownership | It would have been the sixth. No test can work, by the argument above |
| Never delete anything | The store grows without bound in a world that never restarts |
| A new timeline for each start of the agent | Every crash or change of standby would leave a `--keep` of objects, although the logs prove continuity there |
| Delete only from the timeline being written, and begin a new one without proof | Chosen |

`zonedb backup prune` does the rest. It shows its plan unless it is given `--delete`, and refuses at a fork. Its `--keep` defaults to the longest that is recorded, so a copy's short one cannot become the default.
It covers the newest timeline too, which let us delete `make_room`: an agent that could not start in a full store used to delete before it had proved anything.
That first broke [leads-19](bugs/leads-19-full-backup-cannot-expire.md) again, since the test of conditional writes kept any agent from starting in a full store. A full store now passes that test, and the agent makes room in its own timeline as usual.

## Branches

When the nodes have trimmed the log that comes next, the agent stores one last segment whose catalog has no tips. That *closes* the timeline, and the next agent begins a branch.

- **The closing segment is a conditional write.** Our first sketch simply began a new folder. An agent that had been paused for two minutes would then have left its standby's sound timeline. Now it loses the race for that segment, and stands by.
- **Branch n has its trunk's id plus n.** Agents that race choose the same folder, and a listing finds the last branch although earlier ones have been deleted. Ids from a hash needed a search without bound for that.
- **Branches are added to lineages by readers.** The directory knows only starts, so a later start names the trunk as its parent. It is checked against the last branch's transactions all the same. No stored type has changed.
- **A branch's times prove no fork.** We first exempted only its own trunk from the test of overlap. A clock that had gone back during the agent's absence then forked the branch from the timeline before that trunk.
- **An agent deletes nothing until every shard has shown the stored tip.** Otherwise a clone's short `--keep` could have applied in the second before the timeline was closed.
- **A damaged store keeps its tips.** The agent used to drop them with the damaged base, and so skipped the only proof. It now takes new snapshots and goes on copying the log.

## What no system can tell

1. The machines are moved by live migration. The originals never run again.
2. They are cloned with their memory. The originals run on, and their agent is stopped.

If the clone's logs pass through the stored tips, the store, the agent and the nodes that it reaches hold the same bytes in both. The first history must go on expiring by itself, since the world has not even restarted.
So the second does too. The clone then has every transaction that was ever stored, and what expires is older than `--keep`. What the originals commit afterwards was never in the backup, and their agent stops with an error when it returns.

## Cost

Each restart of all nodes, and each absence of the agent for over the logs' retention, leaves up to one `--keep` of objects until an operator prunes them. `zonedb status` counts those timelines.
The agent goes on reading them back, one base of each a minute. `ownership.rs`, the folders' numbers and one survey a minute are gone.
