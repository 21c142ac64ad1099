# k-sql-messages: `zonedb sql` leaves out what is in a message, and does not say that any is under way

**Status:** fixed
**Class:** wrong answer

## How it showed

A reviewer of the documents and the code (a model) listed it. A sum of gold is too low while some of it is in a message or a reply. `export --rows-only` does the same. The manual states it, but the output does not.

## Cause

Both read only rows.

## Fix

Both now warn with a count for each handler. A value in a message is in no row, and only the game knows what it means, so the bug was the silence.

A backup has every message. A running world's feeds have none that waits, so after the cut each writer lists those that it holds, and the feeds' stories give those that have been dealt with since. A message counts if its id is from within the cut, and its envelope was not taken within it.
A count that each writer took by itself would have been of another moment than the rows. A copy of the whole world would have cost the memory that `sql` saves by reading only some tables.

## Test

`sql_and_an_export_of_rows_say_that_a_reply_is_under_way`, and `the_gold_that_sql_finds_and_the_messages_that_it_counts_add_up`, in which the sum and the count are exact under traffic. Both were seen to fail without the fix.

## Cost

Two more requests to each writer for a query. The list is a new request of cluster version 4, and until then the command warns that waiting messages are not counted.
The count is a lower bound: a shard lists 256 at most, and none that waits for an earlier ordered message. Shards that have none of the named tables are not asked.
