# What ten minutes showed

Every other one-machine workload lasts about a minute, which is just the retention. `ten_minutes.toml` is `world.toml` for longer, and its first two runs
had two faults that no short run could: all latencies jumped for two seconds just before 600 s, and from about 340 s the disks only grew.

## The stall

Three things in the code happen at 600 s, and we blamed two of them in turn.

| Guess | How it was ruled out |
|---|---|
| Call records reach their life of ten minutes | By reading: nothing is old enough to be forgotten until twenty |
| The first scrub of the files | With `--scrub-every 400` nothing happened at 400 s, and the stall came at 595 s as before |

That run also sampled `/proc/diskstats` twice a second. **3.4 GB were written in two seconds,** and all three nodes reported a slow disk. It was the bench's own recording
of the logs. It shares the nodes' disk and was never synced, and that machine has `vm.dirty_expire_centisecs` at 60,000, so the kernel saved it all up.
The bench now has it written out as it goes. That is no gain in zonedb, and it adds a steady 6 MB a second to the disk in every run.
The lesson for operators is real: anything else that writes to a node's disk is part of its latency.

We should have watched the machine first, and read the code second. Profiles of our own processes had shown nothing, since they were only waiting.

## The disk

raft-engine deletes a file once nothing in it is wanted. It copies a group's old records out of the way if they are few, and otherwise only at the tenth asking.
We asked once each time that the log had doubled. So one group that was too slow to be worth a checkpoint, and had over 32 records, could make the log double nine times.

| | Outcome |
|---|---|
| Have the core checkpoint the groups that raft-engine names | Not built. A checkpoint costs a shard's whole state to free a few records, and cannot free those within the retention |
| Ask every second | Not built. Busy groups would be copied every ten seconds, just before they are trimmed |
| **When the log has doubled, ask until at most a third of it is unwanted** | Kept. It stops after ten asks in vain, or when there is too little room to copy |

The first version of that had a hole of its own. raft-engine clears out its copies by the share of *records* that are dead, so a few large dead ones stayed among many small live ones.
Now any dead one is reason enough. In the test that leaves at most 13 files, against 20. The price is that a purge may copy the live ones several times over.

| `ten_minutes.toml --gateways 9` | The disk of each node |
|---|---|
| Before, three runs | 0.7 to 1.2 GiB until it stuck. In two it reached 3.1 GiB |
| After, three runs | 0.7 to 1.2 GiB, and up to 1.6 for one cycle when a purge found little to spare |

## What is left of the tail

We logged every turn of over 5 ms in `world.toml`, and looked at the profile within those alone.

- **Most are in the first minute,** and about half of their time is the [first touch of memory](cold-memory.md). In one run a node had 136 to 197 in the first minute, and 4 to 10 in the second.
- **Checkpoints were a wrong guess.** In one run the acknowledgements' p99 doubled just while they were being taken. In the next it stayed at 15 ms through all of the second minute's.
- **Queues that double.** At about 52 s every group's list of entries passes the same power of two, in our log and in raft-engine's index. That one second has a p99 of 50 to 150 ms. It was left.
- **Giving memory back splits huge pages.** After two minutes a quarter of a node's are left, and it takes 2,800 to 3,900 page faults a second. With `MIMALLOC_PURGE_DELAY=-1` all stay, and there are no faults.
  But in two runs that gave a third of the servers each setting, no gain showed in CPU or in long turns, and it takes a tenth more memory. The default stays.

The host matters more than any of these. Within forty minutes one virtual machine gave `world.toml` a p99 of 151, 98, 83, 77 and 68 ms, in runs of 35 to 130 s with nothing changed that bears on speed.
Its cores need not wait for the host's for that: memory just gets slower. A socket write took from 8 to 15 µs.
