# cuts-5: One row whose migration fails freezes all queries of everybody near it, and they lose events

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** HANG. **Takes:** plain use: a migration that throws for one row.
- **Promise:** ST2 ("The others lose no change or event") and MG3. The guide now describes the stall, so this is a chosen cost. It does not mention the lost events.
- **Seen:** a bystander's chat, which reads no migrated table, gets nothing until the correction. That comes after 31 s, at a retention of 5 s (60 s by default). The client is reset and loses all 15 lines. An earlier form, corrected after 16 s, had the freeze but no loss.
- **Cause:** `Wait::Migration { is_live: true }` holds the whole stream, and nothing keeps its history meanwhile.
- **Last release:** no. It is a regression of 2ae6fae8.

## Test

`testing/known-bugs/cuts/5_one_failed_row_loses_a_bystanders_events.py` is expected to fail.
