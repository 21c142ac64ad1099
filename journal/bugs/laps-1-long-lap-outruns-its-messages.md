# laps-1: A row whose lap takes over a second still outruns its messages

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** HANG, minor. **Takes:** plain use, with a row that goes round dozens of zones without a rest.
- **Promise:** C7, and the new sentence of `limits.md`: such a row "stays in a zone until they have caught up".
- **Seen:** with 40 zones and syncs of 50 ms, ten messages took 30 s and 32 s in two runs. In a third, none had come after 60 s. With three zones they come at once.
- **Cause:** `LAP_MAX` (`writer/stays.rs`, `note_miss`). `journal/stays.md` names this cost, but calls-1001 is marked fixed, and neither Known issues nor `limits.md` has it.
- **ce8433c9:** not run there. It has no stays, and 8b28c4a7, which has none either, shows it. It is the rest of calls-1001.

## Test

`testing/known-bugs/laps/1_long_lap_outruns_its_messages.py` is expected to fail.
