# Only the game can end committed work

## The problem

A timer, a reply or a returned message completes what a committed transaction has begun. When such a step went beyond a limit, the shard guessed whose fault that was: it let the step wait after one search of 512 KiB, and otherwise used it up.
Independent testers (models) lost steps in five ways that the guess missed: a full row, a row written 200 times, searches with a `limit`, a slow migration and a dropped column. Four callers also read three flags of the transaction, each in its own way.

## The rule

`Transaction::run` now ends in a plan, a rejection or `Failure::NotNow`. One function, `Obstacle::holds_up`, says which runs wait for what.

| Obstacle | Who waits |
|---|---|
| A limit of a run, a row or a value | Completing steps. A message or request goes back to its sender |
| A quota | Those, and plain messages |
| A row that is withheld, or whose migration fails or uses up the run | Those, and every other message and request |
| No shared tables, or an index under migration | Every run |

At its deadline an endless loop looks like a run that needs one more step, so it waits too, perhaps for a publish.

## Options

- **A better guess,** such as counting the rows that a search visits, misses many small searches, and every limit on sizes.
- **A dead letter at every limit** loses nothing silently, but still lets strangers stop a trade halfway.
- **Setting a waiting timer again,** as before, logs each try, and a new writer cannot tell such a timer from one that the game has set. A publish could then not end its rest, and the status could not show it. So the timer stays as it is, and only the writer's agenda passes over it.
- **A fixed rest of 30 s** lets 120 timers of 250 ms fill a thread. Doubling alone only moves that number, so a zone also pauses after each retry that fails, for a second or twenty times the run. Retries that succeed follow each other at once, so a cure is not slowed.
- **Charging retries to the share for runaway runs,** which is 0.5% of the thread, was rejected by arithmetic: twenty victims of one crowded market would wait for a quarter of an hour after the crowd had gone.
- **A dead letter for `ctx.reject` in a timer** was rejected too. Games use it as an early return, and would fill their zones.
- **A new field in the status** would need a new message between releases. The waits are listed among the troubles of ticks, which the status, the console and the alerts already show.

A zone that was full of waiting replies used to bury further ones. It now refuses their caller and handler at the source. A step may always send one message in place of the one that it takes, or a full zone could never drain.

## Costs

- A step that can never fit is tried every four minutes until a publish. An endless `onDisconnect` keeps its player online, and a player whose row has no room for what `onConnect` writes is turned away.
- A cured step may wait for as long again as it has waited, up to four minutes, and for its turn behind other failing steps.
- A new writer, a publish and a row's next zone each try a waiting step at once, within the share for slow runs.
- Timers that throw, and failed requests of which nobody hears, now take room as dead letters, and `ctx.setTimer` is under that quota.

## A bug does not end it either

A throw used to end a step, so a slip in a `.replied()` lost half of a trade ([W11](bugs/W11.md)). It is now one more obstacle, `Threw`, with the long rest of a limit. That needed no new record: the timer stays on its row and the reply stays parked, so both survive a failover, a move and a restore, and the room for parked messages bounds them.

| Option | Verdict |
|---|---|
| A command that runs dead letters again | The exchange has ended by then, and a timer's chain has stood still until somebody looked |
| Try again only at a publish | It needs a stored mark, or a failover would try anyway. A reply that throws because its row is away for a moment would also wait for a person |
| Keep the old rule for games that are already published | Their bugs are the ones that lose data today. A throw that was meant as an early return now shows in the status, and costs one retry a second. This also deleted the special case for games of release 0.3 |
| Let hooks wait too | Rejected. An `onDisconnect` that throws for a guest who never made a row is common, and would keep every such guest online. A throwing `onConnect` would lock everybody out |
| Let a repeating timer wait | It has another time, and would only run less often |

One bug can make ten thousand timers throw. With one queue and one retry a second, a step of another function that had met a passing limit would have waited for three hours behind them. So each function now has its own queue, and they take turns.

An outage also made correct code throw: `ctx.setTimer(..., due - ctx.now)` was an error once `due` had passed. With the new rule alone, that timer would have waited for ever. A delay below zero now counts as none, as in `setTimeout`.
`NaN` stays an error, although `setTimeout` takes it, because a chain that had lost its time would then spin at a thousand runs a second. So does an interval below 1, and `Infinity`.
