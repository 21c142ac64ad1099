# checks-480: A test of the disk raced with the scrubber's thread

**Status:** fixed

## How it showed

`damage_that_a_purge_finds_is_reported_and_does_not_fail_the_disk` failed once in CI. It fails every time if 1.3 s pass between the damage and the purge.

## Cause

The test was wrong. It damages a record, lets a purge find it, and requires exactly one finding. But it also started the scrubber's threads, and since the fix of storage-310 the one that runs every second reads what was last written. On a slow run that thread found the damage too, which is right, and made the count two. It could also have hidden a purge that found nothing.

## Fix

The five tests of the disk that use a scrubber now make one without threads, which looks only when the test tells it to. Their assertions are unchanged.

## Test

The same test, which passes with that pause as well.

## Cost

None.

## Review

An independent review agrees that the test was wrong. The five tests keep their assertions, and a finding can now come only from the step that each one names, so they are stricter.
