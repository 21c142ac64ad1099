# Rechecks: running a hook again for a player who is connected

## The problem

Two bugs needed a hook to run later than the connection that it belongs to: [a ban without a kick](bugs/k-ban.md), and [an `onConnect` that throws](bugs/k-hook-throws-connect-hook-that-throws-counts-as-run.md). Both hooks read the player's claims, which only the gateway has while they are current.

Rechecks were built for both, and kept only for the ban. The retry of `onConnect` lost data in games that work today, and its bug's file says why. [on-connect-retry.patch](on-connect-retry.patch) has that attempt.

## The options

Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| Store the claims with the lease | They go stale ([access-850](bugs/access-850-waiting-connect-hook-keeps-old-roles.md)) |
| Run `onAdmit` when a transaction changes what it read | Every write pays for the lookup. `ctx.get` reads the whole row, so every step would run the hook. It misses shared tables and the time, and a new writer has no record of the reads |
| Have the writer run it in the background without claims | A hook that needs a claim always refuses, and one that takes a role away never does. The writer would have to ask the gateway, by a new message that works only after `finalize` |
| Announce every player again at each publish | It costs a commit for each player, and does nothing for a ban |
| The gateway asks, and the shard says when to ask next | Chosen |

## The design

A recheck is a `Presence` with a combination of flags that was unused, so it works before `finalize`. The shard runs `onAdmit`. If that accepts, it answers without a transaction. A refusal commits, so a deposed writer puts nobody out.

A game without `onAdmit` makes no rechecks. In one with it, each connection makes one every three or four seconds. The pause grows with the hook's time, so that 5,000 players in busy zones take at most a tenth of a node's time, unless a run takes over 5 ms.

No call waits for a recheck. Its answer does not count as progress of the row's route, or it would put off the refusal of a stuck call (C8), and it does not confirm the connection.
A node of release 0.5 takes it for a renewal and commits it, so the gateway asks such a node only once a minute.
