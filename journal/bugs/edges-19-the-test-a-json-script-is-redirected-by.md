# edges-19: The test `a_json_script_is_redirected_by_a_gateway_unless_redirects_are_off` has a race of its own

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

`tour_in_json` takes a step for done when `gateway_connections` of the wanted gateway is 1. That figure is up to 190 ms old, so just after the first redirect the first gateway may still count the client, and the last step ends without a second redirect. We did not see the test fail, but in 20 of 39 hand-overs both gateways counted the one client at the same time.
Wait until the other gateway counts no client as well. We found no fault of the servers here.

## Fix

No fix has been tried yet.

## Test

None yet.
