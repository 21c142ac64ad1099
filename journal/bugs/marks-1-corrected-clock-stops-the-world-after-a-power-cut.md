# marks-1: After a power cut, one node's old step stops a world whose clocks are all right

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** HANG. **Takes:** more (a power cut, and one machine that boots 8 s fast, had jumped before, or was dead for a day).

**Promise:** One power cut of all machines must heal with no operator. guarantees.md has a wait only if *most* clocks jump. With `--long-away` no clock is ever wrong (an accepted jump stands for the 26 hours).

**Cause:** in `Time::judge`, an `Unknown` clock calls `share_step` if any one juror that agrees is `Stepped`. After a power cut all are `Unknown`, so one node outvotes two whose stored times are plausible, and they store the step. `accept-time` ends it.
A step that only means "off for over a day" (`Expected::After`) is shared too, though the others' stored times refute it. A boot that is 60 s *slow* and is corrected heals.
2bb80a70 added `accept_time()` to `stamps.rs` at such a history.

**Last release:** no. It heals by itself in all three variants.

## Test

`testing/known-bugs/marks/1_corrected_clock_stops_the_world_after_a_power_cut.py` is expected to fail.
