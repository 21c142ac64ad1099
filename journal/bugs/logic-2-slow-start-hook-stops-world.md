# logic-2: A start hook that ran out of time stopped the whole world

**Status:** fixed

## How it showed

On 256 zones and three nodes, a publish added an `onZoneStart` whose loop could not finish. Every call was then refused, and no publish or restart helped.

## Cause

Start hooks were outside the scheduler. A node ran the hook for 85 zones in one turn, which took 21 s, and lost its elections. Each new writer did the same.

## Fix

A hook's first try waits for the node's next turn once the turn's time for scripts is used, and the zone's other logic waits for that try. Later tries also wait for the hook's debt, like any tick, and nothing waits for them. A call to a zone brings its first try forward.

## Test

`start_hooks_that_run_out_of_time_take_turns_and_hold_no_zone_up_for_long`.

## Cost

A zone's timers and messages wait until its hook has had its first turn.

## Review

An independent review published two endless start hooks to 256 zones, and then killed each node in turn. Calls went on committing and the old game could be published again, but on a very busy machine calls took up to 6 s, and one had no answer in 10 s. An endless `everyZone` in the hooks' place made calls about as slow, so the delay was not traced to start hooks.

A second review measured this on a less busy machine. After the restarts every call committed within 0.9 s. During them, the slowest call took 3.1 and 3.5 s with endless start hooks, and 1% were refused. It took 3.5 s with only an endless `everyZone`, and 0.2 s with no endless logic. So endless logic of either kind slows a failover.
