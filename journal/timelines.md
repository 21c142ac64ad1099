# Timelines

## The problem

A copy of a world's folders has the world's cluster id, so its agent could continue the live backup, hide the newest moments and then make them expire ([backup-11](bugs/backup-11-copy-takes-the-backup.md)).
Four fixes each added a way to recognize a copy: fingerprints of tokens and addresses, the nodes' branch, a comparison of logs, and a mark in the directory. Five cases stayed open, and the fixes caused
[backup-890](bugs/backup-890-damaged-origin-counts-as-none.md), [backup-1220](bugs/backup-1220-standby-exits-after-a-loss-of-data.md), [backup-1280](bugs/backup-1280-waiting-agent-reports-nothing.md) and [backup-2460](bugs/backup-2460-marks-stall-a-slow-directory.md).
A copy that starts is just what the world is when it restarts, so no rule can refuse one and accept the other. Both now get a new id, which is drawn when [the logical clock starts](roll-call.md), and each writes under its own.

## Which timelines are one backup

Writers are then safe, and the question passes to readers and to the retention. A world that restarts must not need an operator, and a copy's timeline must never be taken for the world's.

| Rule | What became of it |
|---|---|
| The newest timeline is the world's | It may be the copy's |
| Timelines whose periods do not overlap are one backup | The first design. It failed on paper, for a copy that runs while the world is down. If the world stays down, a restore gives the old copy's rows, and the copy's agent expires the real ones. If it returns, `--at` in that period gives the copy's rows |
| The new timeline's agent checks that the logs pass through the last stored tips | Exact, but logs are trimmed after a minute. An agent that starts five minutes after its nodes, as in most upgrades, could prove nothing |
| The highest stamp in the logs at the start is above all that the earlier timeline has | It fails for an old copy that has played for a while and then restarts, since its own stamps are later |
| The directory records each start with its parent and that stamp | Chosen. It is PostgreSQL's history of timelines, with a logical timestamp for the switch point |

A timeline follows an earlier one if some start in its lineage has that one as its parent, with a floor above its last stored stamp. In the roll call, every node with a replica gives the highest stamp in its logs.
The start is committed before the clock runs, so no transaction belongs to a timeline that the directory lacks. That is one commit for each start of the cluster, where marks cost one a second.

An old copy fails the floor. A whole copy passes it, and so does the world when it returns, so there are two heads, and readers ask. A timeline with no moment yet counts too, since it shows that the world is back.
While the history forks nobody expires an earlier timeline, because a copy's `--keep` may be an hour. `crates/backup/tests/moments/timelines.rs` has each of these attacks.

What remains is a whole copy whose original never stores again. It has all that the backup has, and is a restart in every sense that the store can see.

We first took one number to be enough, but a maximum over shards misses [one shard that has gone back](bugs/leads-6-backup-misses-a-shard-that-went-back.md) beside others that have not. So a start now has the stamp of each shard too.
Comparing the new timeline's first snapshots with the stored positions would have needed no new record, but it misses a shard that has played on before an agent sees it.

## Smaller decisions

- **Reads name their timeline.** A survey alone was not enough: a copy at the same addresses could have answered a request for a snapshot between two surveys.
- **An agent stops at a loss within a timeline,** where it used to start over. A process that only exited would be restarted by systemd until the nodes had trimmed the evidence, and would then go on. So it leaves the object `diverged`.
- **The top-level `cluster` of an old backup is not rewritten.** Format 3 there would make earlier releases refuse the location, in place of showing only timeline 0. But a copy on which the upgrade is being tried would then stop the live world's old agent.
- **Timeline 0 expires,** although it is otherwise read-only. Format 1 has no stamps in its segments, so nothing provably follows it.
- **Keys.** A restore skips the keys of every timeline in the location, also of other branches. `restores` is common to all.
- **Conditional writes** are tested by creating `cluster` again with its own bytes, which harms nothing on a store that ignores the condition, and needs no right to delete.

## Cost

Each start of the cluster stores new snapshots, and a stop of over 10 s is a gap even in an idle world. A reader makes about ten more requests for each timeline, including expired ones, whose commands are kept.
We expected the backup crate to shrink, and it did not. The origin, the standby and the marks took 326 lines, and reading several timelines as one takes more than that. The driver, the node and the model did shrink.

## Review

These ran on real processes.

| Attack | Result |
|---|---|
| A copy of an idle world's running folders, backed up to the same location while the world and its agent went on | **It failed.** The floor passed, since the world had committed nothing since the copy. Readers gave the copy's rows without asking, and the copy's `--keep 25s` deleted the whole live timeline |
| An old copy at the same addresses while the world was down, in S3, with `--keep 4s` | Readers asked, and each `--timeline` gave its own rows |
| A backup of 23e19fe7, then two agents and ten kills of all nodes, idle and under calls | One backup, with every confirmed call |
| A store that ignores `If-None-Match` | The agent refused it |

The floor had replaced the first design's test of overlap, and both are needed. A timeline's beginning is taken as its end less the time that it covers, which needs no new object and outlives the retention.
Two agents' clocks may differ, so an overlap counts only beyond the length of a gap. A copy that restarts does not escape, because each start between two timelines is tested.

## The rule for a continuation

A timeline **continues** an earlier one if it descends from it, began with every transaction that is stored of it, and overlaps with it by no more than 10 s, or three intervals if that is longer. Such timelines read as one backup and share one `--keep`.

## Whose timeline it is

This rule has been deleted. [An agent now deletes only from the timeline that it writes](pruning.md).

Reading as one backup does not give the right to delete. Each timeline records the data folders of its running nodes, each by its inode, its time of birth and the address that the node itself gives. Those are the facts by which a node knows that it needs `zonedb adopt`.
An agent deletes from an earlier timeline only if that has a folder in common with its own, directly or through the timelines between them. A record that is missing, lost or late leaves the timeline alone.

| Option | Why not |
|---|---|
| Spare a timeline whose map has no address in common | It deleted unless it saw a difference. A retired node ([seals-2](bugs/seals-2-retired-node-hides-a-move.md)), an absent one and a late map ([seals-9](bugs/seals-9-early-agent-lets-a-copy-expire-the-world.md)) each hid that |
| Expire every timeline that is continued, by its own `--keep` | A copy that outlasts that period deletes the last moments of a world that is stopped |
| Keep each timeline's last moment for good | Every restart would add a snapshot of the world |
| Keep the last moments of a fixed number of timelines | A copy that restarts often enough deletes the world's |
