# reports-9: One unanswered upload stopped the backup's moments for minutes

**Status:** fixed

**Class:** hang or crash

## How it showed

An independent tester of SQLite, spreadsheets and S3 (a model) found it on real processes. With `AWS_TIMEOUT=5s`, a segment of 8 MB that the store never answered was tried again only after eight minutes.

## Cause

Each request got the time that the slowest link would need for its body.

## Fix

An upload's first attempt gets `AWS_TIMEOUT` and twice what the last large upload needed for as many bytes. Each later attempt gets twice as long, up to the earlier limit. A download may stall for `AWS_TIMEOUT` between two parts, and has no limit in all.

## Cost

On a link that has just become slow, one upload wastes up to about its own time in attempts that are cut short.

## Test

`a_large_upload_that_is_never_answered_is_soon_made_again`. The mock of `a_request_may_take_longer_the_more_it_carries` is now slow for every write, where it was for the first four.
The new test was seen to fail without the fix.

The finder's script failed on `5362233a`, and now holds: the backup has a new moment 6 s after the upload.
