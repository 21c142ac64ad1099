# console-1: The console says "healthy" while nobody can play

**Status:** fixed

## How it showed

An independent tester of the console (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** WRONG. **Takes:** one ordinary fault.

| Steps | Expected | Got |
|---|---|---|
| Open the console, and pause both gateways with SIGSTOP, or only the page's own | A warning within seconds | "healthy", with every server "up", throughout pauses of 42 s and 100 s. `zonedb status` said `GATEWAYS MISSING` |
| Continue them | Healthy within seconds | "no gateway is running" for 100 s more, and in the other run "2 of 4 gateways have stopped", though there are two. A node that was paused meanwhile stayed "up" for 14 s |
| Pause all three nodes | A warning in about a second | "healthy" for 12 s, in two runs |
| Press Ctrl-C | States that are marked as old | A red header above five green servers, with clients and transactions a second |

**Cause.** The `fetch` in `crates/server/console/api.ts` has no timeout, and nothing marks an answer as old. `keep()` in `main.ts` sleeps for as long as the last request took.

## Fix

The page shows a state as current only until its next request fails. A request fails after 5 s, and the gateway fails it after 1 s if no node answers. The page then dims, shows every server as `unknown`, clears the rows and says when it last heard. A hidden tab does the same. The pause between requests is at most 1.5 s.

"2 of 4 gateways have stopped" came, by reading, from a node that had been paused, and whose old map lacked the gateways' return. Such a node's word no longer counts against a gateway that runs.

## Test

Two cases of `clients/typescript/test/console.test.ts` pause the gateways and the nodes under the open page. The first fails without the fix, and the second then cannot begin, because the false alarm lasts. `a_gateway_that_runs_is_not_missing_whatever_a_node_remembers` is in `crates/operator/src/status.rs`.

## Cost

A gateway that needs over 5 s for every status cannot show a console. That takes a silent node in a cluster of about 750.
