# queries-2640: A floor hides that a named row cannot be traced back

**Status:** fixed

## How it showed

The oracle of `crates/views` failed on 4 of the seeds from 700 to 1,000, where its test runs only the first 100. In seeds 733, 879 and 984 a query that a column aims missed changes of a row that the column had come to name.
Each client had resumed from an old token, with a floor in another shard that was far ahead of it.

## Cause

A newly named row is traced back from where a search finds it, through its arrivals. If that shard's mirror begins later than the naming, the gateway asks for more of the past. But it did not if the client's floor was within the mirror, since the shard would count only from there.
The arrival was then missing, the row seemed not to exist, and its changes in the shards that did count were passed over.

## Fix

Tracing asks for the history since the naming, whatever the floor (`Reader::join` in `crates/views/src/stream/reader.rs`, which now does so for every shard that joins). If no replica has it, the stream is reset as expired, as it is without a floor.

## Test

`a_named_row_that_cannot_be_traced_back_is_not_passed_over_in_silence` in `crates/gateway/tests/gateway/frame_ends.rs`.

## The fourth seed

In seed 805 the engine is right, and the oracle and the checker are too narrow. Both allow two outcomes: every joining shard counts at once, or each choice is made as late as it may be.
Here a shard counted late, while an absent owner whose later life was in that shard was followed at once. A row that arrived for that owner came as an insert, which is true, and is in neither outcome. [queries-2641](queries-2641-oracle-disagrees-on-owned-rows.md) added a third.
