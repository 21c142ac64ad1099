# storage-102: A file of copies was reported as cut short after a simulated power loss

**Status:** fixed

## How it showed

After the `power_loss` switch, a frozen node logged that a `.rewrite` file was "missing or has been cut short". Nothing was lost.

## Cause

The switch cuts each file back to its last sync, and the header of the first file of copies is not synced until there is a copy. The scrubber's thread runs on in the frozen process, and took that cut for damage.

## Fix

The switch fails the medium first, and the scrubber already ignores the files of a failed one.

## Test

`the_switch_for_a_power_loss_raises_no_alarm_about_what_it_drops`, in `crates/storage/src/fault_tests`.

## Cost

None.

## Review

An independent review took the fix out, and saw the test fail with two false alarms.
