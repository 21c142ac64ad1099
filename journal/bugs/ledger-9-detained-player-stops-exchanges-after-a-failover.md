# ledger-9: After a failover, one detained player holds up bystanders' exchanges

**Status:** fixed

## How it showed

An independent tester who checked a record of clients' requests (a model) found it on real processes. A zone's writer was killed while a player was detained there. A bystander's exchange then took 30 s.

## Cause

An exchange waits for a withheld owner to whom it has given. Only the writer knew those exchanges, so a new one held all that had had a step in the zone.

## Fix

The givers are part of the shard's state. Judging by an exchange's positions was rejected by reasoning, since they show only its latest step in a zone.

## Test

`a_detained_player_holds_up_no_bystander_s_exchange` in `crates/shard/tests/shard/withheld.rs`.

## Cost

One new record, which takes cluster version 2. For an owner that was withheld before `zonedb finalize`, a new writer still holds all such exchanges.
