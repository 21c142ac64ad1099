# queries-2: An event for a player whose row has just been deleted is never heard

**Status:** fixed

## How it showed

A call deleted a player's row, and a handler then emitted an event to that player. Neither connected clients nor those that resumed heard it.

## Cause

The event is logged in the key's home, which joined the frontier at its latest position, beyond the event.

## Fix

An owner's deletion is a pivot ([promises-1](promises-1-resume-hears-the-wrong-place.md)), so the home joins at the deletion's logical timestamp.

## Test

In `crates/gateway/tests/gateway/resuming.rs`: `it_hears_an_event_for_its_deleted_row`.

## Cost

One more frame for each deletion or departure of an owner.

## Review

An independent review used a query of events alone, emitted before and after the deletion, with the row at its home and away from it, and with a resume at another gateway. Each event was heard once, in order.
