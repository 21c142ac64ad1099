# queries-181: An honest token gets the reset `BadToken`

**Status:** fixed

## How it showed

It came with the fix of [promises-1](promises-1-resume-hears-the-wrong-place.md). A client ended a subscription, got an empty frame, and resumed from that frame's token. It was cut.

## Cause

The empty frame that comes before a late pivot was sealed without the ended subscription, but did not list it as ended.

## Fix

That frame lists the ended subscriptions, like any other.

## Test

`every_frame_whose_seal_lacks_a_subscription_says_that_it_has_ended` in `crates/gateway/tests/gateway/resuming.rs`.

## Cost

None.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
