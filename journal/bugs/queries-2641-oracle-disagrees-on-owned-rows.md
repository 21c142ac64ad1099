# queries-2641: The oracle disagrees with some frames of owned rows

**Status:** fixed

## How it showed

`ORACLE_SEEDS=1000..4000 cargo test -p zonedb-views --test oracle frames_hold` failed on six seeds after the fix of queries-2640, and seed 805 still failed. An `ownedBy` query got an insert that it was not owed, lacked one, or lost a shard that it still touched.

## Causes and fixes

| Seeds | Who was wrong | Cause | Fix |
|---|---|---|---|
| 1434 | The engine | While a column names no owner, no feed need carry the query's tables. When it came to name one, the walk widened only the feeds of that owner's shards. In the frame's other zones it missed the changes of rows that were chasing the owner, and took a departure for an insert | The walk requires those tables in every zone of the frame's start (`reach_target`) |
| 3692 | The engine | When another query brought a zone into the frontier, the stream looked for stray rows only if some row had entered the result. A stray that did not enter went unnoticed, and its zone was dropped later | The stream asks where the owner's rows are whenever its shards change (`Walk::has_strays`) |
| 1567, 3494, 3996 | Both judges | A player who was its own pal named another pal and crossed a border in one transaction. The judges had the select reach the zone for which the former owner's rows left, so they expected changes there | Those rows lead nowhere, since the query no longer touches that zone (L3). `docs/guarantees.md` left this open and now says it |
| 805 | Both judges | The guarantees say that an absent row *may* wait for the shards of its later life. The judges allowed it to be followed sooner only if every shard counted at once | They compute a third outcome, in which shards count late and such a row waits only for its home |

Seed 3569 had the symptom of 3692, but another change had shifted its course before it could be traced.

## Tests

Four tests in `crates/views/tests/oracle/main.rs` run the seeds of the table. A change to the engine's prices may shift their course.

`the_zone_for_which_a_former_owners_rows_depart_gives_just_the_changes_of_the_new_owners` in `scenes.rs` depends on no seed. It shows that S2 holds there without an exception: the departed rows are in no result, and the new owner's changes in that zone come from the instant at which the column names it, whatever the client's floor.
