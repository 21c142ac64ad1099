# logics-8: A tick pays twice in a period if both its kind and its interval change

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** WRONG, and borderline as core-1 is. The fixes of runs-6 and core-1 are incomplete. **Takes:** plain use: a publish turns a daily `everyRow` into an hourly `everyZone` of the same name, or the reverse (`--zone`).
- **Promise:** T1.
- **Seen:** `8_tick_of_another_kind_and_interval_pays_twice.py`. The player is paid twice in one hour, and the publish is not refused.
- **Cause:** `take_up_interval` (`crates/shard/src/timers/ticks.rs`) looks for the old interval only under the tick's present table.
- **Last release:** has it too.

## Test

`testing/known-bugs/logics/8_tick_of_another_kind_and_interval_pays_twice.py` is expected to fail.
