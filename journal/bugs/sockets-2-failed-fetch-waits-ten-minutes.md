# sockets-2: A gateway whose first request to its provider fails stays unready for ten minutes

**Status:** fixed

**Class:** hang or crash

## How it showed

An independent tester of the clients and the front door (a model) failed one request of a starting gateway. `/ready` failed for 605 s.

## Cause

The thread that follows a key set waited as long after a failure as after a success.

## Fix

A fetch that fails is repeated after 5 s.

## Cost

A provider that is down is asked, and warned of, every 5 s.

## Test

`a_fetch_that_has_failed_is_repeated_unasked` in `sign_in/provider_tests.rs`. The finder's script holds. The test was seen to fail without the fix.
