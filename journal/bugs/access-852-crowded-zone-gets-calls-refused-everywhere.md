# access-852: Eighteen calls in one zone make every zone refuse honest large calls

**Status:** fixed

## How it showed

An independent tester found it on real processes. Eighteen players each made one call that sent 7.5 MB to a slow handler in one zone. In the next minute, 17 of 20 calls of an honest player in the far corner were refused.
Each sent 146 KB to rows of her own zone. No release had this bug.

## Cause

A fix of [access-505](access-505-guests-fill-the-room-for-messages-set-aside.md) rationed every caller in every zone while one zone was crowded with messages. A call that was larger than the ration could never fit.

## Fix

That fix was undone. It refused players who had nothing to do with the crowded zone, and it took about half as many guests as the bug.
The bug harms only those who cross into that zone or have messages set aside there.

## Test

`callers_who_crowd_a_zone_with_messages_get_no_other_callers_large_call_refused` in `crates/shard/tests/shard/waiting.rs` fails without the change.

## Cost

access-505 is open again.

## Review

An independent tester attacked the fix on real processes. The script that first showed the bug now passes.
