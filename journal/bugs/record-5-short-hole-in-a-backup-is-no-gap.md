# record-5: Holes of up to 10 s in a backup are not reported

**Status:** open

## How it showed

An independent tester who checked a record of clients' requests (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. Known, as part of backup-240.
- **Takes:** one ordinary fault: the agent is killed, and started six seconds later.
- **Promise:** B2: "A period that cannot be restored ... is reported as a gap."
- **Seen:** `5_short_hole_in_a_backup_is_no_gap.py`, 4 of 4: a hole of 7 to 8 s, and no gap. The control held. Seven records had such holes.
- **Cause and fix:** a gap counts only from 10 s (`docs/operating/backup.md`). The code was not traced. Count from a few intervals.

## Test

`testing/known-bugs/record/5_short_hole_in_a_backup_is_no_gap.py` is expected to fail.
