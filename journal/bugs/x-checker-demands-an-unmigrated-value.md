# x-checker-unmigrated: The checker demands a value that M2 forbids

**Status:** partly fixed

## How it showed

The simulator's seed 1 with `--focus migrations` broke R1 and R7, after other changes had shifted its timing. Within one frame, a column came to name two players who lacked a migration, and both were then migrated.
The gateway sent each as an insert. The checker expected each to enter with its old values, and then to be updated.

## Cause

The subscription was made after the migration's publish, so M2 forbids sending it those old values, and the gateway was right. The fix of leads-1 had added that rule to the gateway and the guarantees, but not to the definition of a frame or to the checker.

## Fix

The definition and the checker now have the rule: within a frame, a row matches nothing while it lacks a migration that its subscription requires. There is still only one right change, and the update from the old values is now the wrong one.
Results at a frontier are judged as before, so a gateway that left such a row out instead of waiting still breaks R1.

## An unmigrated row among the nearest

Seed 72000300 of `--focus migrations` broke R1 on `2b2f7e5c` with a change that "was not owed". Within one frame, a view of the nearest five passed row 0/5, which lacked a migration, at 68 m. Row 0/3 then came in at 70 m, and the gateway sent that as an insert.
The checker's search of an area skipped the rule above for a select without filters, so it gave row 0/5 one of the five places. It now applies the rule there too, as the definition says, and the seed passes on that commit with no other change. An independent tester (a model) read the change and found it as strict.
The client never hears of row 0/5, as of any row that enters and leaves within a frame and does not change ([tally-3](tally-3-events-lost-behind-an-unmigrated-row.md)).

## Test

`games_that_migrate_at_each_publish_pass` among the simulator's seeds, for as long as one of them has this timing. No test shows the case of the nearest rows, because later commits have shifted the timing of seed 72000300, which now passes either way.

## Cost

None. The checker still lacks the same rule for a row whose column aims a query. The simulator migrates no such table.
It goes by the last game that the client was told of before the first snapshot, or by a later one that has redefined the query. `a_subscription_requires_the_migrations_of_a_game_that_redefines_it` in the simulator's `checks` shows the second.
If a client without partial resets comes back after a publish that redefined one of its queries, the gateway plans its other queries anew too. The checker does not know that, and can still raise this false alarm.
