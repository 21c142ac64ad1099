# checks-4: When a gateway gave a player up, a call to a stopped shard could end as unknown

**Status:** fixed

## How it showed

In one of 2,400 simulated runs with long outages, a call was declined a dozen times and then answered *unknown* after 3.1 s, where C8 promises a refusal within 2 s.

## Cause

`Router::refuse_calls_of` refused only the calls that had no attempt under way at an upkeep, and every upkeep found one.

## Fix

It marks the other calls, and each is refused when its attempt is declined.

## Test

`a_call_that_was_under_way_when_its_client_was_given_up_is_refused_at_its_next_decline`.

## Cost

None.

## Review

An independent review looked for a refusal of a call that has run. A marked call is refused only when no attempt is open, and the wait for an exchange's outcome does not inherit the mark. 240 new seeds with kicks or a stopped shared shard passed.
