# edges-19: The test of redirects for JSON clients had a race of its own

**Status:** fixed

## How it showed

It was not seen to fail. But in 20 of 39 hand-overs, both gateways counted the one client at the same time.

## Cause

`tour_in_json` took a step for done once the wanted gateway counted one client. That figure is up to 190 ms old.

## Fix

It also waits until the other gateway counts none.

## Test

`a_json_script_is_redirected_by_a_gateway_unless_redirects_are_off` is the test that was corrected. No test forces the race.

## Cost

None.

## Review

An independent review found the test stricter than before.
