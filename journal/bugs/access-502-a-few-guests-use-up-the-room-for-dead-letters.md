# access-502: One guest fills a zone with dead letters without bound, and a few take a handler from everybody

**Status:** fixed

## How it showed

Both were found by attacking the fix of access-17, and shown on the cores.

- A guest sent letters to nobody from one zone, and stepped into another before they came back. It could do so for ever, and the second zone soon refused that handler to honest players.
- Five guests each made 300 small calls at once in a zone that was full. Honest players could then not send to that handler until an operator came.

## Cause

A message is refused where it is sent, but became a dead letter wherever its sender had gone. And the share of the remaining room was for each run, of which a caller can make any number before its first letter is back.

## Fix

A zone that is full passes a further dead letter to the zone that sent the message, which can refuse more. The share is now for each caller in every two seconds, so it takes several thousand guests to use up the room.

A reply whose own `.replied()` fails stays where it failed. The game's guide says that those functions must not fail.

## Test

In `crates/shard/tests/shard/waiting.rs`: `a_caller_cannot_fill_one_zone_with_dead_letters_that_it_sends_from_another` and `a_few_callers_cannot_take_all_the_room_for_dead_letters_by_sending_many_at_once`.

## Cost

Envelopes have a new kind, `Content::DeadLetter`. In a zone that is full, an honest caller may send at most 64 KiB in two seconds to the handlers that have dead letters there.

## Review

An independent review failed both zones over at 13 points between the sending of three messages and their end as dead letters, with the sender moved into a full zone. Each was kept exactly once.
