# outside-3: A time west of UTC is read 12 hours early, or in the year 800

**Status:** fixed

## How it showed

An independent tester of what zonedb is built on (a model) found it on real processes, by comparing games with Node 20. `Date.parse("2027-01-10 12:00:00-0800")` gave the year 800, so tomorrow's festival began at once.

## Cause

QuickJS's loose parser skipped a `-` after the time as a separator, and let a later time or year replace an earlier one.

## Fix

In the vendored engine, a sign after the time begins an offset. A second time, a second year or an offset that is out of range gives `NaN`.
A list of allowed forms in `dates.js` was the other option. It would have refused forms that published games read rightly.

## Test

`an_offset_after_a_time_is_read_and_a_second_time_or_year_is_refused` in `crates/script/tests/logic/language.rs`. `generated_programs_agree_with_node` compares generated programs that have this shape with Node.

## Cost

None.
