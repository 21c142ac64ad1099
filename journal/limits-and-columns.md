# Queries with a limit, and queries that a column aims

Two kinds of query were missing. "The 20 cheapest" had to send every listing, and failed at 15,000. And a guild's chat took the guild as an argument, so anyone could read it.

## A limit is a filter between frames

A stream keeps no rows, so that any gateway can resume it from a token. The nearest K already had a way to live with that: remember the last row, match a frame's
changes against it, and then correct the result. A limit does the same with a *cutoff*, the rank of its last row. Within a frame the cutoff is one more filter, so
the code that finds changes needed almost nothing new, and S2 holds as it stands: a chat line is delivered even if 50 newer ones push it out in the same frame.

The correction needs the first K rows at the frame's end. These are the options, with the work that the gateway counts for one sale among the cheapest 20 of 50,000 listings
(`crates/gateway/tests/gateway/limits.rs`; 6 µs of each figure is the frame itself).

| Option | One sale | Why not |
|---|---|---|
| Read all the owner's rows again | 6.3 ms, by the price of 50,000 lookups. Not built | Each client would pay it for each sale |
| Keep spare rows in each stream | Not built | A token would have to carry them, or a resume would pay for a whole scan |
| One sorted index in the mirror, and filters tested row by row | 10 µs with no filter, and 3.4 ms if one listing in 1,000 passes | "The cheapest swords" is the usual query |
| **That index, grouped by the columns that filters test for equality** | **10 µs in both cases** | |

A change beyond the cutoff costs 1.4 µs and sends nothing. The first subscriber pays about 13 ms to build the index, in slices, and the others share it. Building lazily means that
a mirror which no such query reads has no index, at the price of one `RefCell`. Changes that come during the build are entered at once, so the builder only has to enter each row's current value.

**We guessed wrong about the changes beyond the cutoff.** The counted figure above is for one change. With 500 watchers on two real gateways and 5,000 new prices a second among 50,000 listings,
both gateways were saturated at 3,700 changes a second, at 870 ns for each change and watcher. A query by owner followed every changed row through history, in case it was leaving the shard, and that is
quadratic in a frame's changes. It now passes over a row whose changes are all unseen and all in the owner's shard. The same run then kept up, at 290 ns
(a debug build at optimisation level 1, on a shared host), and a release build takes 210 ns. A frame of 4,000 such changes counts as 0.5 ms, where it was 7.3 ms.

The scan always starts from the first row. Starting from the old cutoff would save up to K lookups, but needs a count of the client's rows that stays right while owned rows
chase their owner between shards. We did not think 2.5 µs worth that.

Strings are ordered by their first 64 bytes, because the cutoff is in every frame's token. The ordering column must be shown: clients sort by it, and the order would give it away anyway.

## Ending access

The design's first sketch was to end a frame at the transaction that changes the aiming column, and to match the frame as it was aimed at its start. That leaks. The player's
shard and the guild's are independent, so "the player just before the expulsion, and the guild as of now" is a consistent frontier. A former member who replays an old token would get
everything since. Cutting both shards at the expulsion's logical timestamp only bounds the leak by how far one shard's clock has been ahead.

Our first rule therefore used no clock. A frame had changes only of what the column named at *both* its ends, and a frame in which the column changed always ran to the latest frontier.
That showed a readmitted member what was said in between, and made every resume skip the places and guilds in between ([promises-1](bugs/promises-1-resume-hears-the-wrong-place.md)).
Frames now end at the logical timestamp after all, and the bound by the clocks is [queries-150](bugs/queries-150-access-ends-by-the-clocks.md).
The old rows still leave as they were at the frame's start, because listing them as of its end would reveal the keys of new lines.

A list of keys follows the same rule key by key, so adding one friend sends one row, and the other friends' changes are not interrupted.

## What the simulator found

The first version passed 397 of 400 seeds. When a result's last row moved up the order and was still the K-th, the scan saw the same row at the cutoff and stopped,
although rows had been inserted between its old rank and its new one. It now compares ranks.

## Not covered

- A newly named row has to be found before the frame that names it can be sent, and the connection's other results wait too: for one round trip to a writer, or for as long as
  that row's zone is down. A column that names new rows faster than its player may search for them makes its own client fall behind ([queries-12](bugs/queries-12-column-starves-stream.md)).
- While a gateway cannot hear the aiming row's shard, its clients keep their access for 1 s. Then their streams wait for that shard ([queries-9](bugs/queries-9-expelled-member-reads-on.md)).
- A filter other than `==`, on a column other than the ordering one, is tested row by row whenever the result changes. That is sliced and charged, but can be the whole table.
- A query with a limit is evaluated for each client. Only the index is shared.
- Keeping an index up to date is not charged to anyone. The same rows have at most 16 with groups (queries-7), and one that a publish has made useless stays until its place is wanted.
- A column can aim `.keys()` and `.ownedBy()`, and not a filter or the centre of an area.
