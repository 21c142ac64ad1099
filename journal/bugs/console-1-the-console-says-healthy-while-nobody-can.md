# console-1: The console says "healthy" while nobody can play

**Status:** open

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

## Test

It has no automatic test. The steps above show it in a browser.
