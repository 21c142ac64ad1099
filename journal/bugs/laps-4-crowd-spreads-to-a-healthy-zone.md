# laps-4: A crowd spreads to the healthy zone next door, which then refuses, fails and holds its bystanders' work

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** PROMISE. **Takes:** about 80 players who each send 7 MB to a slow handler, as in access-505, whose entry now says "about a thousand".
- **Promise:** `limits.md` says only that other zones "set the rest aside", and `crowding.rs` that this "refuses nobody there". Its limit for a zone with 256 MiB set aside can be read to cover this. "Quotas keep one player from stopping a zone."
- **Seen:** nothing slow runs in the middle zone. A bystander there sends 360 kB to a third, healthy zone. Its first such call is refused ("too many messages or gifts of this player's earlier calls"), its exchange ends as `failed`, and its timer has not fired after 20 s. With 50 players all three work.
- **Cause:** `crowds_further` (`txn/crowding.rs`) goes by all of `delayed.bytes`, with what waits for another zone. Only `asks_to_be_spared` leaves that out. By reading, 37 more players do the same to each further zone, and add 256 MiB to each of its replicas.
- **ce8433c9:** no. There the 40th sender is refused, and all of the bystander's work runs. It is a regression of d1d5043c.

## Cause

One count served for two things: the messages that wait to run in a zone, and those that it holds back from another. Three more rules went by that count: a caller's quota, the room for a message that arrives, and the room for one that is held back.

## Fix

A zone has two rooms of the same size (`Room`, in `writer/quotas.rs`), and each rule names the one that it means. A new writer sorts the stored messages by where their rows are, so no format changes.
While the second room is full, a run is refused or waits only if it sends over a 64th of the reserve that is left towards crowded zones, and over 256 KiB.
A fixed 256 KiB still refused the tester's bystander, since the crowded zone was the home of its receiver's key.

## Test

`what_a_zone_holds_back_for_a_crowded_one_hinders_no_work_for_other_zones` and the test after it, in `crates/shard/tests/shard/crowds.rs`.

## Cost

A zone that is crowded itself and holds messages back too can have 1 GiB set aside, not 512 MiB.
A sender cannot tell whether a row is in its crowded home. So some hundreds of guests can still get a bystander's run refused that sends over 256 KiB to such a row, which is part of [access-505](access-505-guests-fill-the-room-for-messages-set-aside.md).
