# Views that depend on the viewer

**The problem.** In a trial from the documents, stealth took a table and a query for each team, and several characters for one account took 37 lines. A market could not page through equal prices.
A query's centre and filters had to read a column of the viewer's row, with access that changes in the very transaction that changes the column (R7).

## A filter whose value changes within a frame

A frame judges each change by three bindings: that of its start, and those before and after the transaction. But filters ran before any binding, and their results are shared by a hash. Only the last option was built.

| Option | Why it lost or won |
|---|---|
| End the frame at the change | A floor, or an equal timestamp in another zone, can force a frame past it |
| Drop all rows and send them again, as for a former owner | Everybody in sight would leave and enter at each change of team |
| Let the binding apply such filters everywhere | No update could be copied unjudged, so the main view of a game with stealth would never be in a group |
| **Three forms of the selection** | See `plan/viewer.rs`. With the values filled in it is an ordinary selection, so groups, steady frames and searches needed one test each. Only walks list changes leniently and let each binding decide |

The planned form fails every such filter. So a place that forgets to aim a selection shows too little, and never a hidden row.

**No token has the values.** The first design sealed them, and so allowed only types of a fixed width. But a token's frontier is authenticated, and a resume reads the columns there anyway. So a filter can read a string or a list too.

## The language

- **A cursor is two arguments,** `.after(value, key)`. A type `t.cursor()` would have needed a new value in three clients and their generators, to carry what the last row already has. It names no table, so it needs a select of one.
- **An alternative whose argument is null is left out.** If it held, as a lone filter does, a client could switch a whole `.whereAny()` off by leaving out one argument.
- **A test for null is `== null` with a constant.** `undefined` is still refused, since it is usually a misspelt name.
- The new forms are an `Extension`, so the TypeScript and C# clients need no change. Clients are sent it because the checker judges by the schema that they got.

## What it costs

500 heroes stand 12 m apart and step five times a second for two seconds, with a tick of 50 ms. None is hidden, so all three views get the same changes.
The figures are millions of instructions in `Gateway::poll`, by valgrind, in the gateway tests' rig and their lightly optimized build.

| The view | A circle of 30 m | Its nearest 10 |
|---|---|---|
| Has no filter | 155 | 206 |
| Reads its centre's team, and is in a group | 174 | 240 |
| Also reads an account, and is served alone | 463 | 1,070 |

## What remains

- The last row's view has since come to be [served by groups](groups-for-any-query.md) too.
- A walk copies no update of such a selection unjudged, and binds it anew at each step of its centre.
- A sorted index has no groups for these conditions, so a limit reads past the rows that fail them.
