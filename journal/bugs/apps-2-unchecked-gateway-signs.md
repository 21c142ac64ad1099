# apps-2: A gateway without the signing secret makes guests while shard 0 is stopped, and they are lost

**Status:** fixed

## How it showed

An independent tester of the clients (a model) started such a gateway while shard 0 was paused. Its guests' calls committed, and 9 of 10 could not return.

## Cause

A gateway that had yet to read the record held back only its refusals, and still signed new and renewed credentials.

## Fix

A credential is handed out only once its secret is known to be on record. Two zones keep copies of the record ([the design](../signing-record.md)).

## Test

`while_shard_0_is_stopped_only_gateways_with_the_recorded_secret_make_guests` in `crates/gateway/tests/gateway/signing_record.rs`, and for renewals `a_leaked_signing_secret_lets_its_guests_in_and_opens_no_token` in `crates/server/src/gateway/sign_in/mod.rs`.

## Cost

A new guest takes one more round trip, or up to 0.25 s more while shard 0 is stopped. The first guest of a secret needs shard 0, and a gateway's first needs one of three zones. The list of what waits for a stopped shard (L3) now says so.
