# What a failed call tells its caller

A call may read rows and columns that no query shows to its caller. Errors quoted them: a gift that overflowed another player's purse was rejected with that purse's new total, a move
outside the world with its coordinates, and `undefined[row.password]` with the password.

| Option | Why not |
|---|---|
| Tell callers only that the call failed | `throw new Error(...)` is how many games say no, and a caller who breaks a limit should learn which |
| Show details only under `zonedb dev` | A game would behave differently in production, and its operator would have no details at all |
| Remove quoted text and numbers from every message | QuickJS's messages have no fixed form, so this fails open |
| **Show only messages that are known to be safe, and log the rest** | Chosen |

A message is safe if the game gave it to `ctx.reject`, or if the runtime wrote it and left the value out. A shard's errors quote only declared names and numbers, and the numbers are removed unless they
are fixed limits. That rule also covers errors that are added later. Of any other error, a caller gets the file and the line. Timers and most hooks have no caller to tell, so their errors stay whole.

**A wrong guess.** Whatever a game's own `throw` said counted as safe at first, since many games say no that way. But a helper's or a package's check throws for its developer, and `invalid row ${JSON.stringify(row)}` sent a hidden column to a guest.
Nothing tells the two apart, so both are now withheld, also for games that are already published. Keeping the old rule for those would have left every running world open until its next publish.
The names in "is not a function" went too, since they quote the game's source. So did the `reason` of a `.returned()`, which games put into rows and events. A message without a `.returned()` at first kept the full text for its dead letter, but [a publish can add one](bugs/siege-4-late-returned-gets-thrown-text.md).

Any client can make a call fail, so a shard logs the details of at most 20 a second. Whether a call fails can still reveal something, such as that a row exists. Only the game can prevent that.
