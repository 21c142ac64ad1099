# knots-1, bolts-2: A restart hid a gateway that had just stopped from the check

**Status:** fixed

## How it showed

Two independent testers of recent fixes (models) found it on real processes. One of two gateways stopped, and the other was restarted a second later. `status --check` passed 20 s after that.

## Cause

Each node guessed which gateway had replaced which, from URLs and times of arrival. It took the restarted process as the successor of both that left the map.

## Fix

The guesses are gone. A node counts the most processes that are known to have run at once, and reports as many missing as the map is short of that.
The map alone cannot give the count promptly, since it lists a restarted gateway twice for 10 s. So a process has run up to when the node last heard it, or 30 s before the directory last listed it.

## Test

`a_gateway_that_restarts_at_its_url_replaces_no_other`, in `crates/node/src/gateway_roster.rs`, tries the restart at each second around the death.

## Cost

- A gateway that is started before another stops no longer replaces it, since that looks the same as growth followed by a death. Doubling the gateways and then stopping the old ones fails the check for five minutes.
- If the directory's writer restarts, the other nodes may not know of gateways that ran together for less than 20 s.
