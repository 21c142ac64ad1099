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
The kick is kept with the row's leases, and is repeated every second until all gateways have acknowledged it. A repeat [takes no transaction](bugs/edges-542-repeated-kick-keeps-the-log-busy.md). The sessions that it found cannot resume for ten seconds, so a client
that an edge was just moving does not miss a kick that comes with no ban.

Each gateway now has [its own lease of a session](bugs/access-10-offline-while-playing.md). A kick [goes round a broken link](bugs/hooks-7-kick-never-arrives.md), and a gateway that no kick can reach stops serving after 10 s.

A gateway has no index of connections by player, and a game without kicks should not pay for one. Kicks wait for the next upkeep, 50 ms at most, and share one scan.

## What was measured

`crates/zonedb/examples/kicks.rs` bans 300 players one after another, each with a client on each of two edges, while 400 others make 4,000 calls a second. The cluster had three nodes
and two gateways, in a debug build, on a host that other work kept fully busy. These are two runs.

| | Median | p99 | Longest |
|---|--:|--:|--:|
| From sending a ban to the last of that player's clients stopping | 30 and 34 ms | 64 and 59 ms | 71 and 63 ms |
| From dialling to the welcome, with `onAdmit` and `onConnect` | 5.7 and 5.9 ms | 34 and 22 ms | 72 and 82 ms |

Most of a kick's time is the wait for the gateway's upkeep. Kicks were not measured on separate machines, or with many gateways.

## What the simulator found

`zonedb-sim --focus kicks` passes 3,000 seeds, and finds each of four planted bugs. It found no bug in kicks, but it showed two things.

- The checker demanded the shards of all of an owner's rows, also of tables that the query does not read. No earlier game had given one owner two tables.
- **`onAdmit` weakens L4 by more than we expected.** In about 7% of the seeds an edge closed a client although a gateway was healthy, because the client had to move while its own zone was
  stopped or its row was stuck between two zones. The promise now says so. A seal could carry the admission from one gateway to the next, but then a resume would not check for a ban.

## Claims

A caller's roles and declared claims go with each call. The alternative was to store them with the player's row, but a call may be addressed to any row, and a JWT's claims
must end with it. A caller without any costs one byte between gateway and node, and nothing in the log. Handlers get no claims, because they may run long after the JWT has expired.

## Not covered

- An operator cannot ban a player of a game that has no `onAdmit`, except by publishing one.
- The log does not say which roles a caller had, or that a transaction kicked.

## The timing of kicks and moves

A kick takes effect within a second if the writer can reach the gateways, directly or through another node, and is repeated every second until each has acknowledged it.

A move that goes on without the new verdict takes a gateway's word that the player was connected and not kicked within the last minute. A later rejection ends the connection.
So a ban that comes without a kick is not certain to stop a connected player at its next move: until the player's shard answers, it plays on as it would have without the move.
