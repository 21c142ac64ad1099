# Partial moments

## The problem

A moment needs every shard's writer. While [one shard had none](bugs/k-backup-stalls.md), the agent went on copying the other logs, but a restore could not use them. A site that was lost during an outage of one zone lost all play since that outage began.

## The options

| Option | Result |
|---|---|
| Store an ordinary moment with the shard's last known position | Rejected. The shard may be alive out of the agent's reach, so the moment would break B2, and the backup's age would hide that a zone is not being backed up |
| Let a restore take the ends of the stored logs | Rejected. Those are milliseconds apart, so the cut would need mending even where no shard had stopped, and nothing would say which game it needs |
| Take the greatest consistent cut within the stored logs | Not built. Dependencies spread from the stopped zone to its neighbours and on, so in a busy world that cut is about the last moment |
| Store the newest moment in doubt as an object of its own | Chosen |

The choice is about what can be restored, so no speed was measured.

## The design

The agent already kept the moments in doubt, to fill them in later. After 3 s without a stored moment it writes the newest of them to `ID/partial`, behind the segment that completes it. Release 0.5 ignores that object, and no other has changed. A later whole moment supersedes it.

The cut is found as for any moment, but may use all that is stored of the stopped shards. The agent used to copy nothing from a shard without a writer. It now takes what any replica has committed, which leaves only the last round of a writer that died.

If the other shards have seen transactions that the backup lacks, no consistent cut has their play. Mending by default would break B1, and falling back to the last moment would lose that play in silence, so the restore refuses and names both ways.
`--mend` first gives back to their senders the envelopes that the stopped shard took in its missing transactions, since the senders' logs still have them. Without that step a row that had just entered the zone would be lost. It then reconciles as after lost history. What the stopped shard had sent may be sent again.

## On real processes

In a world of six zones, 120 heroes each sent a coin five times a second, and changed zones every 4 s. Two zones lost their writers for 14 s. Each case ran once.

| Replicas | The restore | Of 12,000 coins |
|---|---|---|
| Three, of which two were killed 50 ms apart | Was consistent | 9,997 were in rows and 2,003 in messages. All 120 heroes were there |
| One | Was refused, and then mended | 12,069 were there, since the stopped zones sent their last coins again. All 120 heroes were there |

## One rule

Testers then found five ways to lose that play: [cairn-3](bugs/cairn-3-power-cut-ends-partial-moments.md), [quill-1](bugs/quill-1-log-omits-a-timeline.md), [quill-2](bugs/quill-2-play-beside-a-lost-zone.md), [quill-3](bugs/quill-3-mend-during-snapshots.md) and [quill-5](bugs/quill-5-zone-lost-during-first-snapshots.md). Each came from a rule that was made for all shards at once: a base is complete, a timeline follows another, the logs are unbroken. A stopped shard keeps each of those from ever holding.

Now each shard is judged by itself. **It is replayed from the last whole moment's base, through all that has been stored of it since, in whichever timeline.**

- If its log has a hole, it goes on from its own snapshot beyond that, whether or not that base is complete. A stopped shard that has none ends at the hole.
- So a timeline without a base stores the running shards' snapshots during an outage too, and its partial moments wait only for those.
- An agent takes up each log where the store ends, also in a timeline without a base.
- A shard of which nothing has been stored since the last whole moment contradicts no earlier timeline.

| Other option | Why not |
|---|---|
| Begin each shard at its newest snapshot | It is quicker, but hides the envelopes that the stopped shard had taken, which was quill-3 |
| Store partial moments without snapshots while no log has a hole | An agent would have to know that of its predecessors' logs too, which needs a new field in the catalog |

No stored type has changed. A stopped shard's position may be the greatest number, which means all that is stored of it.

One test loses a zone at each place in every sequence of three restarts, trimmed logs and slow snapshots, which makes 500 cases. The simulator restores up to 12 partial moments of each run, and reads the history up to them. Its faults lose no zone for good, so it is the first test that finds these bugs.

A restore still takes longer as an outage lasts. A row that went to the stopped zone within a hole of its sender's log cannot be given back, since the store has it nowhere. A tester read that those from before the hole were then dropped too, because a queue was restored only without a break. Empty envelopes now fill the break. `mending_gives_back_a_row_from_before_its_senders_hole` was seen to fail without that.
