# Replaying a gateway

## The problem

Work on a gateway's speed needs a benchmark that repeats on a busy machine, and a way to see that two engines make the same frames. Live runs give neither: a slower gateway makes fewer, longer frames, and so looks cheaper.

## Options

| Option | What decided |
|---|---|
| Record every call into the core with its time, and repeat them exactly until measuring begins | A prototype did this. The engine must behave as the recorded one did until then, or tickets and feed numbers no longer match. That needs both engines in one binary, with a switch |
| Play clients as recorded, and stand in for the nodes from the start | Chosen. Replies are matched by what was asked, and any opening of a shard gets that shard's recorded feed. A tape outlives changes to the engine |
| Stand in for the nodes with real shards | Closings would then be real too, but calls would have to commit in the recorded order. Not built |

The recorder is in the shipped binary, behind `--testing`, so that a tape is of the code that users run. It costs a branch for each message.

## How faithful it is

The tape was of `capacity.toml`, shrunk to 4,000 players on one gateway, and took 46 MB. A replay takes 5 s.

| | Live | Replayed |
|---|--:|--:|
| Frames a second | 55,289 | 55,300 |
| Calls a second | 7,779 | 7,740 to 7,850 |
| The oldest change's wait for its frame, ms | 73.2 | 72.4 |
| µs a player-second | 197 | 65 and 72 |

Two replays had the same digest, and no request went unanswered. The difference in cost is the links, the hub, the kernel, and the caches that they and other processes spoil.
