# access-5: A guest's small calls fill a zone's log through the handlers of plain messages

**Status:** fixed

## How it showed

Each of a guest's calls sent a message whose handler rewrote a row of 60 KB. In 44 s that filled the zone's 2 GiB of log, and every honest call was then refused.

## Cause

Only calls and the steps of exchanges counted towards a caller's share of the log.

## Fix

Every message and timer counts towards its payer's share, and is set aside beyond it. A timer stores the caller who set it ([Who pays](../who-pays.md)).

## Test

In `crates/node/tests/node/payers.rs`: `a_callers_messages_and_timers_do_not_fill_the_log`.

## Cost

A timer that a caller has set takes up to 11 more bytes. Once a server retains 256 MiB of logs, one payer's timers and messages run late if they write over about 4 MiB a second.

Each firing is also booked. With 10,000 timers that set themselves, a step took about 10 µs of the writer in one run on a very busy host, against 8.6 µs in earlier runs on a quieter one.
