# Resuming a load

`zonedb load` is many transactions in many shards. After it was killed, running it again stopped at the first key that existed, and made the rows without keys a second time.

| Option | Why not |
|---|---|
| Skip rows whose keys exist | Rows without keys would still be doubled, and a real clash of keys would pass in silence |
| Record in a file how far the load has come | The tool can be killed between a commit and its own record |
| Name each transaction by a hash of its rows | A second, deliberate load of the same file would do nothing for as long as the shard remembered the first, and all of it afterwards |
| **Name a job, and let each shard remember its last part** | Chosen. The shard's record commits with the rows, and is one entry for each job |

The job's number is kept in `FILE.resume`, with the world's id and a SHA-256 of the rows. When the load ends its line is marked as finished, and is kept for a world that is [restored to its middle](bugs/backup-1962-restore-into-a-finished-load.md). The file has a line for each world, and rows that have changed since are refused. At first any other load overwrote it, which doubled 19,930 rows in one trial. Parts are cut by the rows alone, so a second run cuts the same ones.
The job and the part share the 64-bit id that a shard already stored, so checkpoints did not change.

A shard holds the job of a file for good, and remembers its last 1,024 other jobs. A restored world has a new id, so the command asks it whether it holds the jobs of the file's other lines. It takes up any that it holds, unless it also has [the receipt](bugs/backup-2201-second-restore-doubles-a-load.md) of a run that finished. A pipe cannot be resumed, because nothing shows that it gives the same rows again.
