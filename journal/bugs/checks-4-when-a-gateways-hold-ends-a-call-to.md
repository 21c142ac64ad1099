# checks-4: When a gateway's hold ends, a call to a stopped shard can be answered unknown after 3 s, in place of being refused within 2 s

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

This is what the short outages of checks-2 hide. With outages of 16 to 20 s, a call that is made 8 s after its shard stopped is declined by that shard's nodes a dozen times, and is then answered *unknown* after 3.1 s, which breaks C8. It happened in 1 of 2,400 runs, most of which had such an outage.
A gateway that is about to give a player up refuses only the calls that have no attempt under way at an upkeep, and lets the others go on retrying. Here every upkeep of the 300 ms margin found an attempt under way, so the client was handed over with the call open.
The cause is `Router::refuse_calls_of` in `crates/gateway/src/router.rs`. `on_reply` guards against the same race for stuck calls, but not for these. Mark such a call, and refuse it at its next decline. The patch adds the option for long outages.
Seed 1817 also fails with that option, by a fault of `c8_refusal`: it times calls that crossed a `Goodbye` on the wire, while their client was backing off.

## Fix

No fix has been tried yet.

## Test

None yet.
