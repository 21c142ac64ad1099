# ops-14: A gateway that restarts twice within seconds counts as missing while it runs

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** WRONG, minor. **Takes:** plain use.
- **Promise:** OP1, OP2. The upgrade's loop on `status --check` waits meanwhile, for five minutes by the message.
- **Seen:** 45 s later the only gateway serves calls, and the check fails: "1 of 2 gateways have stopped and not come back", with its URL.
- **Cause:** `GatewayRoster::follow` (`crates/node/src/gateway_roster.rs`) gives the newest process to the oldest one that leaves the map, so the middle one has no successor.
- **Last release:** has it too.

## Fix

A process on the map succeeds every earlier one that had its URL. [A count of processes](knots-1-check-misses-a-dead-gateway.md) has since replaced that rule.

## Test

`a_gateway_that_restarts_twice_at_its_url_is_not_missed` in `crates/node/src/gateway_roster.rs`.

## Cost

None.
