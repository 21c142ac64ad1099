# sluice-1: A result that waits for a migration misses its events if the publish redefines its query

**Status:** partly fixed

## How it showed

An independent tester of gateways (a model) published a new column with a migration that failed for one row in view. The client was told of the drop, and heard 20 of 54 chat lines.
A client whose query was already a [listener](x-manual-limits.md#events-go-on) heard 55 of 90 after a second publish. S6, the guide and the protocol said that it would hear all.

## Cause

Only a live query could become a listener, and `Stream::redefine` removes the live query at once. A new shown column redefines every query of its table, so this was the usual case.

## Fix

A redefinition binds the new plan at the stream's frontier, as a *successor*. If the result is then dropped for a migration, the successor becomes the listener. Its nearest K is searched for again, as after a token.
The seal has the new plan's fingerprint, so from then on it outlasts a move or a reconnect. A further publish makes a new successor from it.

| Option | What decided |
|---|---|
| Keep the old plan as the listener | It would go on showing what the new game hides, such as events beyond a smaller radius, and no other gateway could plan it from a token |
| Make the successor live at the publish | That would also cover waits of under 3 s. But the frames of every publish would change, and the checkers do not cover listeners |
| Keep the successor aside until a drop | Chosen. Only frames that already dropped a result change |

It costs one copy of a plan for each redefined subscription with events, until its next frame.

**What is left.** [The guide](../../docs/guides/migrations.md#events-of-a-redefined-query) lists the cases. There is no successor where the new plan needs what the stream lacks at its frontier:
a limit's last row, a column that `q.row()` reads, another followed row, or a position in another zone. A token has only the old plan's fingerprint, so it cannot show that the filters on events are the same.
Those must be, since the successor also judges events from before the publish, and a filter on a retyped column would read the default in them.

## Test

`a_redefined_result_that_waits_for_a_migration_gets_the_events_of_its_new_query` and `events_without_a_result_outlast_further_redefinitions` are in the gateway's `migrations`. Both were seen to fail without the fix.
`a_result_that_is_redefined_to_read_another_zone_misses_no_event` and `a_redefined_result_misses_no_event_although_its_client_resumes_before_the_drop` are expected to fail.

The same tester found that `rowsOf` in the TypeScript client's vectors had come to overlook a missing empty result. It now requires a result for each subscription in the token, unless the frames have made that a listener.
