# Resuming a load

`zonedb load` is many transactions in many shards. After it was killed, running it again stopped at the first key that existed, and made the rows without keys a second time.

| Option | Why not |
|---|---|
| Skip rows whose keys exist | Rows without keys would still be doubled, and a real clash of keys would pass in silence |
| Record in a file how far the load has come | The tool can be killed between a commit and its own record |
| Name each transaction by a hash of its rows | A second, deliberate load of the same file would do nothing for as long as the shard remembered the first, and all of it afterwards |
| **Name a job, and let each shard remember its last part** | Chosen. The shard's record commits with the rows, and is one entry for each job |

The job and the part share the 64-bit id that a shard already stored. Parts are cut by the rows and the number of zones alone, so a second run cuts the same ones.

## Naming the job

At first the job was a random number in `FILE.resume`, and one command line meant both "finish that load" and "load this again". The command had to guess which from that file, and restores made the guess ever harder.
It grew a line for each world, a lock, marks for three stages and receipts in the zones, over bugs [1962](bugs/backup-1962-restore-into-a-finished-load.md), [2190](bugs/backup-2190-unconfirmed-release-doubles-a-load.md), [2201](bugs/backup-2201-second-restore-doubles-a-load.md) and others.
[backup-2202](bugs/backup-2202-killed-load-swallows-the-next.md) proved that no such record can be right, because reporting success and recording it are two steps.

The command now means only "finish". The job's id is a hash of its name, and each zone that gets rows holds that id for good with a SHA-256 of the parts, cut to 64 bits. All the state is in the world, so a restored world has just the part that belongs to its moment.

- The hash is of the encoded parts and not of the file. Line ends and blank lines then make no difference, and a publish that would move the cuts gives a refusal and never a doubled row.
- Other rows might go to other zones, so the zone that the name picks holds the job too.
- Ids have 40 bits. Two names with one id are refused as other rows, which is safe.
- Allowing other rows under the name of a finished job would have kept more old scripts working. But a user cannot know that a killed load had finished, and would double its rows by editing the file.

## Refusing a load whole

A file of 21 rows with one key twice made some rows and left out good ones, because only the key's home saw the clash, and it rejected that whole part after other zones had taken theirs. A key that had a row did the same, and so did any bad line on standard input.

| Option | Why not |
|---|---|
| Check the file for repeated keys | It is needed, but leaves keys that have rows, and standard input |
| Ask the homes about the keys | It leaves every other reason for which a shard rejects a part, such as its size, and each new reason would be a new bug |
| Undo the parts that were made | Players may have seen or changed those rows, and the undoing can be interrupted too |
| Reserve the keys in their homes | A killed load would lock players out of their keys until something expired the reservation |
| **Have the shards try every part, with the code that makes it** | Chosen. The rows cross the network twice |

The parts are kept in an unnamed temporary file, so the JSON is parsed once, a pipe is checked like a file, and a file that changes meanwhile changes nothing.
What remains is a key that is taken between the trial and the load. The load then stops, says so, and can be finished once that row has gone.

## Review

These ran on real processes, and each row was made once: three runs of one job at once, a killed job that was finished after a publish had added a column, loads between a world and two of its restores, and the record check's `loads` through 134 faults.
A file whose last row had a taken key made none. Runs that overlap each print the rows that were missing at their own check, so their counts can add up to more than the file has.

Sending the rows twice cost little on loopback. These are three alternating loads of a million rows into 16 zones on three nodes, on a busy machine whose wall times of 15 to 38 s say nothing.

| Release | Processor time of the nodes | Of the command | The command's memory |
|---|---|---|---|
| 23e19fe7 | 12.5 to 15.1 s | 5.5 to 6.2 s | 60 to 85 MiB |
| With the check | 13.2 to 14.9 s | 4.0 to 4.3 s | 94 to 95 MiB |

A slow link was not measured, and carries twice the bytes.
