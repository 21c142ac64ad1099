# queries-20: A survey reads an aiming row from a mirror that has been narrowed meanwhile

**Status:** fixed

## How it showed

It was found by reading. A test that puts a survey into that state made the gateway panic.

## Cause

`Finder::read` checked the mirror's filter only for a row in transit. A row at rest had been checked in an earlier turn, perhaps against another mirror.

## Fix

It checks the filter in both cases.

## Test

`an_aiming_row_is_not_read_from_a_mirror_that_has_been_narrowed` in `crates/gateway/src/stream/references.rs`.

## Cost

None.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
