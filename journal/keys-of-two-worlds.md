# Keys of two worlds

B1 said that no key is minted twice. [backup-10](bugs/backup-10-keys-minted-twice.md) and [backup-2341](bugs/backup-2341-two-backups-give-the-same-keys.md) prove that no rule can keep that between worlds that never meet, and two founded worlds had always minted the same keys.
So the sentence is withdrawn. The ranges that restores give out stay, since they make a repeat unlikely at no cost.

A repeat does harm inside zonedb only where rows pass from one world to another, which is `export` followed by `load` or `share`. A key that had a row was refused already. Two cases passed in silence: an owned row went to this world's owner of the same key, and a row took the key of one that had been deleted.

| Option | Why not |
|---|---|
| Refuse another cluster's key below the shard's counter | Loading one file of an export moves the counter, so the second file would be refused |
| Record one span for each shard, from its first minted key to its last | A tick that mints between two files stretches the span over the keys of the second |
| Record the spans that the shard has minted itself, and forget them at a restore | A world that has been restored once would no longer guard the keys that it has inherited |
| Record each span with the cluster that minted it, and let an export name its ancestors | Our first choice. An ancestor's later keys passed for inherited ([backups-1](bugs/backups-1-staging-and-live-mint-the-same-keys.md)), and loaded keys had no cluster ([backups-7](bugs/backups-7-loaded-keys-are-not-guarded.md)) |
| Record a load as one span, from its least key to its greatest | It would cover keys that the source had loaded from a third world, so the export's next file would be refused |
| Record just the loaded keys | The record would grow with the rows |
| **Let each line name the start and the cluster of each span that its keys are in** | Chosen. The end of a span is left out, since it would change every line between two exports |

A load claims each span up to its last key, as far as that is free, and a key is refused if it then lies in a span of another cluster. So rows pass freely between a world, its staging copy and their siblings, and a stranger's key is refused by all of them.
The counter stays where it is, and passes over claimed spans, so minting logs nothing more. Moving it beyond a loaded key had put it just where the source's was. Each line names its cluster, because the runbook for a bad publish picks single lines out of an export.

Two cases are refused although they are harmless, and the operator can delete the cluster's name from the lines.

- A shard of an earlier release has no spans, so every count below its counter is taken for its own.
- A key that comes without a cluster becomes the world's own, with all the free ones below it.

We first left out keys in ordinary columns, because the schema does not say which table they belong to. But a shard mints each key once for all tables, so that does not matter ([tools-3](bugs/tools-3-loaded-world-mints-a-named-key.md)).

## The ranges of restored worlds

A restore also makes it unlikely that two restored worlds mint the same keys. It notes itself in the backup, so that the next restore from there takes another range, and it begins at a random place in the first quarter of its range.
A founded shard has 275 billion keys. The first restore from a backup gets half of what its world had left, the second a sixth, and the sixtieth 75 million. A restore warns if a shard gets fewer than 268 million, and is never refused for keys.
Two backups of one world give out the same ranges. If the busiest shard of each world mints a million keys, their first restores share a key with a chance of about 1 in 17,000, and their tenth with 1 in 280.
