# access-26 = hooks-19: A zone that has minted all its keys aborts each node that writes it

**Status:** fixed

## How it showed

It was found by reading. In the test, the insert after a zone's last key panicked.

## Cause

`Key::minted` asserted that there was a key left. The last one that it allowed was also the key that stands for the zone itself.

## Fix

`Draft::insert` rejects the run, and stops one key earlier. The zone goes on, and can still create rows with chosen keys and take rows from other zones.

## Test

`a_shard_that_has_minted_its_last_key_rejects_inserts_and_runs_on`, in `crates/shard/tests/shard/transactions.rs`.

## Cost

None.
