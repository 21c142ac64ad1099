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

## Test

`games_that_migrate_at_each_publish_pass` among the simulator's seeds, for as long as one of them has this timing.

## Cost

None. The checker still lacks the same rule for a row whose column aims a query. The simulator migrates no such table.
It also goes by the game that the client knew when it subscribed. If a publish and a subscription pass each other on the wire, or a publish redefines the query, it can still raise this false alarm.
