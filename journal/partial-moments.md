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

The simulator's worlds store partial moments, but it does not restore them yet.
