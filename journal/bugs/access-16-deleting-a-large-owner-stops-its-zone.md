# access-16: Two players stop a zone with gifts and one deletion

**Status:** fixed

## How it showed

The deletion of a player who had been given three million rows kept its zone from serving any call for 7 to 8 s.

## Cause

The zone ran no logic until all the rows were gone, and a giver's zone could not know what the receiver owned.

## Fix

The rows are withheld from logic at once, as in [logic-6](logic-6-reply-overtakes-a-large-owners-rows.md), and deleted in the background. That alone left a pause of 0.6 s and one refused call.

A node now tells all others of a row that owns over 160 MiB, and every zone then rejects gifts to it ([Who pays](../who-pays.md)). That bounds the memory, and the list of ids that the deletion makes. One large transaction no longer keeps light callers out.

## Test

In `crates/shard/tests/shard/completing.rs`: `a_zone_serves_others_while_it_deletes_a_large_owners_rows_which_they_do_not_find`.

In `crates/node/tests/node/payers.rs`: `gifts_from_another_zone_are_refused_once_their_owner_has_far_too_many`.

## Cost

A run that gives to such a row is rejected, as it always was in the row's own zone.

## Review

An independent review examined the changed test of a large deletion in `sizes.rs`. The old one asserted that the zone took no gift meanwhile, which was this bug. The new one counts the rows as exactly, and has the same end state.
