# record-3: A zone that joins a view late loses its changes

**Status:** fixed

## How it showed

An independent tester that checked a record against every promise (a model) slowed the feed of a player's zone, and moved the player to a border. None of 20 shouts beyond it came, and there was no reset. The documents admitted that a zone might count "from somewhat later", which was known as x-late-zone.

## Cause

Frames had gone on in the other zone while the player's was late. That gave the client a floor there, and a joining zone was read only from its floor.

## Fix

Every frame is an [exact cut](../exact-cuts.md) at one time, up to which all its zones have been heard. A zone is read from the instant at which a select reaches it. A floor only keeps the frame from ending earlier.

## Test

`a_view_has_a_zone_from_the_step_that_reaches_it_however_late_that_is_heard` in `crates/gateway/tests/gateway/cuts.rs`. The tester's script now gets all 20 shouts.

## Cost

Those of [exact cuts](../exact-cuts.md#costs).
