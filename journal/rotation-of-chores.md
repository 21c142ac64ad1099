# One rotation of a writer's chores

## The problem

A node gives a zone 5 ms of scripts in a turn, and any one kind of chore can use all of it. Three flags chose among messages, timers and ticks. Leases and evictions always came first, and the sweep of migrations always last.
So a tick or messages kept a migration from ever ending ([history-2](bugs/history-2-busy-tick-starves-a-migration.md), [trails-9](bugs/trails-9-messages-starve-a-migration.md)), and evictions stopped everything else for 15 s ([trails-12](bugs/trails-12-evictions-starve-the-other-chores.md)).
Each chore also read the pause for itself, and one forgot ([walls-2](bugs/walls-2-timers-set-aside-fire-in-a-pause.md)).

## The design

`crates/shard/src/writer/rotation.rs` has the kinds of chore, their order and `Writer::may_run`. A chore that is still due after its turn, and has run no script in it, joins a queue. That queue goes first in the next turn.

Progress is counted in runs of scripts, since only those use the slice. A chore that has only forwarded messages or set timers aside may still have a run that waits.

## What lost

| Option | Why |
|---|---|
| The same queue for every chore | It was built first. Beside endless messages in their own zone, ticks got 344 ms of a second, where a test wants 350 to 650. Ticks and the sweep, which share a slice, now go before the rest of the queue after any turn in which others have run |
| Ticks go to the very front only if they got no run | It rested on a wrong guess, that two kinds of message each took a third, and also gave 344 ms. A trace showed that ticks lost time after turns in which they had had a few runs |
| Ticks always go to the front when they get no run | Not built. A zone that has used a slice has a turn without any time, after which ticks would be first again, for ever |
| Begin each turn one chore later | Not built. Leases should usually come before timers, and turns without time could keep in step with the rotation |
| A small budget of the sweep's own | Not built. It would not have helped against evictions or hooks |

## Three expectations that went with it

- A timer is passed to `fire_timer`, and not looked up again by its row.
- `Shard::follow_game` takes up the schedule and the last turns together.
- Stranded rows whose deletion is too large for a transaction wait, and are tried in smaller groups. No test reaches that.
