# What waits is filed by what it waits for

## The problem

A zone's rows and timers were walked in slices, but what *waited* was not. A publish woke a million sleeping timers in one step ([walls-6](bugs/walls-6-waiting-timers-stop-a-node.md)), and a throttled function had every payer asked again every 5 ms ([walls-7](bugs/walls-7-throttled-timers-take-a-node.md)).
The test of large zones missed both, because nothing in it threw or was throttled.

## The design

| What waits | Its file | What ends the wait | Work in one turn |
|---|---|---|---|
| A step that has thrown or met a limit | `Waits`, by function and time | Its turn, or a publish | One step, or 1,024 of a released file |
| A step that needs rows, an index or the clock | `Waits::resting` | Its time, or the event | 1,024 of a released file |
| A payer with something set aside | `Lines`, by the function that blocks it | That function may run | One question for each function, and 1,024 payers |
| A row's parked messages | `Detours::watched`, unless they all sleep | A waking, a new message, or the row's leaving | 1,024 rows of a review |

To release a file is to move it, so it takes no time. `Writer::wake_released` is the one place that hands steps back to their chores.

Reading found more work that grew with the same numbers, and it is now sliced, shared or freed elsewhere:

- A checkpoint copied the maps of parked and set-aside messages. They are shared now, like the rows, and are stored in the same order as before.
- A new writer counted all those messages at once, and its first transaction looked at every row that lagged.
- The payers' ledger was pruned whole, and it and the agenda's maps doubled as hash tables.
- A tick looked at all the rows on which it had failed at the start of each pass.
- Each report of quotas went over every payer and every source of parked messages.

## What lost

| Option | Why |
|---|---|
| One set of `(blocker, step)` for everything | Not built. Payers take turns across all open functions, while steps wake by time within one, and no one order serves both |
| Move a function's payers back when its throttle ends | Not built. A throttle ends after every run, so all would move each time |
| Walk the old maps in slices | Not built. It bounds a turn, but a million sleepers would be walked for ever, twice a second |

## The exceptions for a large zone

- **A border's snapshot** goes in parts of 4,096 rows, with the changes that commit meanwhile, and the neighbour reads none until it has all. Parts at one position cannot be told apart by position, so they are numbered, which takes a new message and cluster version 4. A lost part begins the snapshot again.
- **A shared table's new index** is built 4,096 rows a poll, in the copy and in the drafts that will replace it. A run that needs it waits as for a zone's own index.
- **A wide search** is [unchanged](bugs/k-large-zone.md).

## What we got wrong

- The new test's bytes doubled with its size, and we suspected the deferred tasks. A debugger showed the callers' bill, which a node takes at each poll and the test did not.
- The border's test then failed in the survey. A row's slot hashed as its id did, so a walk in the order of hashes filled the map of slots from one end, and split one segment many times in a turn.

## Measured

The finders' scripts, with the `tuning` profile, on 8 cores of a busy machine. Each ran once. The earlier figures are the finder's.

| Timers | In another zone of the node | Before | After |
|---|---|--:|--:|
| 1,000,000 that throw | The longest pause at a publish, or when a room is made again | 2.2 to 3.3 s | 0.05 s |
| 4,000,000 that throw | The same | | 0.05 s |
| 300,000 that are throttled | The median call | 76 to 87 ms | 4 ms |
| 3,000,000 that are throttled | The median call, and the longest | | 2 ms, 34 ms |

A run with ten million that throw was cut off at four minutes, before it had measured anything.

## Not covered

- A zone whose room for waiting messages is full, at 256 MiB, still goes over their payers for each report of quotas.
- A new writer counts one row's or one payer's messages, and all dead letters, in one step. Each has a quota.
- The leases of the players who are online are scanned each second.
