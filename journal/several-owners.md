# Owners of several tables

**The problem.** A column could name one table of owners. An item that went from a bag to a market had to be deleted and made again in another table, so it lost its key, its timers and its history in the log.

**What was there already.** A stored owner is a whole row id, with its table. The shard's index of owners, the views and the checker all go by that id, and none of them changed.
Only the declarations, the script's and the clients' values, and the search for the tables to delete along with an owner had assumed one table.

**The schema.** Released clients decode a column's type, so it still names one table. `Extension::Owners` lists them all, and is sent to clients. A game without such a column has the same bytes as before.

**The place is `{ owner, table }`, and only in such a column.**

| Option | Why it lost or won |
|---|---|
| Give every owner its table | It needs no extension, but changes the rows that existing games, their tests and their clients compare |
| Take the first table where a write leaves it out | Old code would go on working after a publish adds a table. But a guild's key without its table would then give the item to some hero, with no error |
| `{ hero: 7 }` or `{ guild: 7 }` | No check of ownership could forget the table. But each rename would change the shape of a place, and three clients would need a type for each column |
| **`{ owner, table }`, with `table` required** | It is the shape of a place in a [room](rooms.md), and `ctx.get(at.table, at.owner)` reads the owner |

Its risk is old code that compares only `at.owner` after a publish has added a table. The manual says to compare both.

**A publish that adds a table** changes no row. But a client's rows lack `table` until it reads them again, so the owners' names become part of the query's definition, and the subscription gets a snapshot.

**Old clients.** The protocol says that a client may skip extensions. The TypeScript and C# libraries of 0.4 do, and so show an owner without its table. The Rust library decodes every extension, and fails on this one. The changelog says to upgrade clients first.

**Checked by** `zonedb-sim --focus several-owners`, in which players and banks have the same keys, by one scene of the frames' oracle, and by a test of each client on real processes. The oracle's random game has no such column.
