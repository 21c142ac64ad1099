# weigh-3: A gateway with a fiftieth of a core cuts no stream

**Status:** open

## How it showed

An independent tester of the fixes (a model) gave one gateway about 2% of a core, beside a healthy one. Its direct clients fell 13 to 40 s behind, with no cut and no `Stalled`, in 4 of 4 runs. With 10% of a core they were reset after 5 s. No change was missed or repeated.

## Cause

It has not been traced. A stream whose checks are over 3 s apart counts as paused, and not as late.

## Test

`testing/known-bugs/weigh/3_late_stream_is_not_cut.py` is expected to fail.
