# brink-2: Three clients who change a hidden column get a thousand neighbours refused and reset

**Status:** fixed

**Class:** security hole

## How it showed

An independent tester of heavy load (a model) found it. Three clients among 1,000 players passed gold to each other 8,000 times a second each. No frame gained a byte, yet 59 to 77% of the neighbours' calls failed.

## Cause

Each watcher judged each such update alone. That passed its budget, its group refused it, and its stream did the work again. Calls are then refused by the lateness of the caller's own frames, so the victims were refused.

## Fix

`Projection::hides` says whether an update can send anything unless its row crosses the scope's edge. That is worked out once for all the views of a projection. Groups and single streams skip such an update if its row stays in place, and groups also skip a hidden move well inside a view.
This covers hidden columns of any size, hidden columns that a filter tests with the same result, and ticks. It holds for circles, nearest K, fixed areas, limits, keys and owners.

The finder's patch dropped these updates outright. That changes frames: if the same transaction moves a view's centre or its last row past the updated row, that row is owed an insert or a removal. So the silent updates of such a transaction are fetched after all.

| Counted nanoseconds for each change and watcher, in the gateway's rig | Before | In a group | Alone |
|---|---|---|---|
| A circle, with a short or a long hidden column | 30 to 33 | 1.7 | 0.8 |
| A nearest K | 42 to 50 | 1.7 | 1.2 |
| A filter that tests the hidden column | 33 | 3.0 | 0.9 |
| A limit, which is never in a group | 34 | | 0.9 |
| Moves, for a query that hides positions | 30 | 1.7 | As before |

It costs one word in each block of 64 changes. Its cost to ordinary frames was not measured.

## What still costs a watcher and shows it nothing

These are from reading.

- A stream that is in no group looks at each hidden update of a row that it follows or is centred on, and judges each hidden move.
- Each group copies every change around it into its window, with those of all owned rows in its zones. Its members share about 50 ns for each.
- A nearest K passes over a whole transaction if any change of that concerns it, at about 4 ns a change.
- Any change of a shared table takes its watchers out of their groups for a frame.
- A hidden change makes neighbouring zones close their time, like any other.

## The second cause

Whatever a flood of calls costs its watchers, [the zone's writer now limits its heaviest callers](../charging-callers.md) once those watchers are late. That takes cluster version 4.

## Tests

`bystanders::floods` in the gateway's tests shows the second cause with `Bug::WritersIgnoreWatchers` planted, and `workloads/flood.toml` shows it on real processes.
`bystanders::hidden` in the gateway's tests plays each case with and without `Bug::ViewsJudgeHiddenUpdates`. With that old rule the neighbours are refused or reset. The oracle's `secrets` runs check the frames, and both its judges find each of two planted bugs that leave out the owed ops.
The finder's script held in three runs of three, with no failed call or reset, against 57 and 66% of failed calls before. The neighbours' p99 still rose from about 110 to about 480 ms, on eight cores beside two other workloads.
