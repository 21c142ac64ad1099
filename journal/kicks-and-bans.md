# Kicks and bans

## The problem

A banned player kept watching. `onConnect` runs only when a player comes online, so it sees no resume, no second tab and no move between gateways, and subscriptions do not wait for it.
Nothing let a shard end a connection.

## Where a ban is kept

| Option | For | Against |
|---|---|---|
| A list in the directory's map | A gateway checks it locally, so connecting costs nothing | A ban would wait for the directory, would not be atomic with the game's own writes, and would make every map grow with the number of bans |
| A gateway mirrors each player's row | No new message | Every gateway would read every player's zone, and a rule would have to be data, not code |
| **A column of the game's, and a hook that reads it** | One transaction bans and kicks. The game decides what a ban means. Backups have it | One commit for each connection and each move, and the player's zone must be up for those |

Only the last was built. The hook is `onAdmit`, and not a refusing `onConnect`, because `onConnect` must go on alternating with `onDisconnect` (C10). It may only read, since
a gateway repeats the request after any loss. Its answer always takes a transaction: a deposed writer could otherwise admit a player whom its successor has banned.

## How a kick travels

The first design sent a kick to the gateways that hold the player's leases, which is the fewest messages. It was wrong. A client chooses its session and connection numbers, and a
lease is kept only for a session's highest number. So a client could hold connection 9 on one gateway, and watch from connection 1 on another, of which the shard keeps no record.
`a_client_cannot_hide_from_a_kick_behind_an_old_connection_number` does just that.

A kick therefore goes to every gateway process, and means "end this player's connections that were admitted before this logical timestamp". Admissions and kicks are
transactions on one row, so the comparison is exact in whichever order the messages arrive, and a repeat never hits a player who has since come back.
The kick is kept with the row's leases, and is repeated every second until all gateways have acknowledged it. The sessions that it found cannot resume for ten seconds, so a client
that an edge was just moving does not miss a kick that comes with no ban.

A gateway has no index of connections by player, and a game without kicks should not pay for one. Kicks wait for the next upkeep, 50 ms at most, and share one scan.

## Claims

A caller's roles and declared claims go with each call. The alternative was to store them with the player's row, but a call may be addressed to any row, and a JWT's claims
must end with it. A caller without any costs one byte between gateway and node, and nothing in the log. Handlers get no claims, because they may run long after the JWT has expired.

## Not covered

- An operator cannot ban a player of a game that has no `onAdmit`, except by publishing one.
- A refused connection still leaves a closed lease ten seconds later. A banned client that keeps dialling with new sessions can thus delay its own `onDisconnect`.
- The log does not say which roles a caller had, or that a transaction kicked.
