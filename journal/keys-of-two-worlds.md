# Keys of two worlds

B1 said that no key is minted twice. [backup-10](bugs/backup-10-keys-minted-twice.md) and [backup-2341](bugs/backup-2341-two-backups-give-the-same-keys.md) prove that no rule can keep that between worlds that never meet, and two founded worlds had always minted the same keys.
So the sentence is withdrawn. The ranges that restores give out stay, since they make a repeat unlikely at no cost.

A repeat does harm inside zonedb only where rows pass from one world to another, which is `export` followed by `load` or `share`. A key that had a row was refused already. Two cases passed in silence: an owned row went to this world's owner of the same key, and a row took the key of one that had been deleted.

| Option | Why not |
|---|---|
| Refuse another cluster's key below the shard's counter | Loading one file of an export moves the counter, so the second file would be refused |
| Record one span for each shard, from its first minted key to its last | A tick that mints between two files stretches the span over the keys of the second |
| Record the spans that the shard has minted itself, and forget them at a restore | A world that has been restored once would no longer guard the keys that it has inherited |
| **Record each span with the cluster that minted it, and let an export name its ancestors** | Chosen |

A key is refused if it is in a span whose cluster the export does not name. So rows pass freely between a world, its staging copy and their siblings, and a stranger's key is refused by all of them.
A span closes only when a load or a restore skips keys, so minting logs nothing more. Each line names its cluster, because the runbook for a bad publish picks single lines out of an export.

Two cases are refused although they are harmless, and the operator can delete the cluster's name from the lines.

- A shard of an earlier release has no spans, so every count below its counter is taken for its own.
- A row that has gone from its world through an unrelated one comes back under that one's name.

Keys in ordinary columns are not checked, because the schema does not say which table they belong to.

## The ranges of restored worlds

A restore also makes it unlikely that two restored worlds mint the same keys. It notes itself in the backup, so that the next restore from there takes another range, and it begins at a random place in the first quarter of its range.
A founded shard has 275 billion keys. The first restore from a backup gets half of what its world had left, the second a sixth, and the sixtieth 75 million. A restore warns if a shard gets fewer than 268 million, and is never refused for keys.
Two backups of one world give out the same ranges. If the busiest shard of each world mints a million keys, their first restores share a key with a chance of about 1 in 17,000, and their tenth with 1 in 280.
