# upgrades-3: A call ran twice if its table was dropped and declared again

**Status:** fixed

## How it showed

An independent tester of upgrades (a model) wiped a table with two publishes, and sent a call again that had been addressed to it. The call paid its 100 gold a second time.

## Cause

Addresses were compared by their tables' names. The new table had another id, so the call went to a row that lacked its record.

## Fix

When a table takes a name that the previous game lacked, by being new or by a rename, every address with that name is marked as one of a dropped table. Those calls are then refused until they have new names. Marking at the drop would have missed the tables that earlier releases dropped, and storing ids would have changed the stored game's format.

## Test

`evolution::a_call_cannot_be_addressed_to_a_table_that_has_taken_the_name_of_its_dropped_one`.

## Cost

After a table is wiped, or a publish that added it is rolled back, its calls need new names, and so new clients.
