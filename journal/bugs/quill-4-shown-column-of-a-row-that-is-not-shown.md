# quill-4: The rule on hidden columns took a column for shown although its row never is

**Status:** fixed
**Class:** security hole

## How it showed

An independent tester of the operator's tools (a model) published `q.from(hero).keys(q.caller).where("price", "<=", q.row(hero, a.who).gold)`, with a call that sets `price`. A client that was sent only its own hero found any hero's gold in 16 tries. A select of that row with a filter, and a row with a constant key, passed too.

## Cause

The check listed the forms that leak, and asked only whether some select shows the column. It had leaked before ([k-hidden-filter](k-hidden-filter.md), [wicket-2](wicket-2-row-gives-a-hidden-column-away.md)).

## Fix

The check now lists what a client is entitled to, and refuses all else. Unless a filter's value is a constant or `q.caller`, the select must show the filter's column, and a column of a `q.row()` must be one of these:

1. A shown column of a row that the query always sends. That is the row of a `.keys()`, or a circle's centre, with nothing that could cut it out.
2. A shown column of the client's viewer, which is the caller's row, or the circle's centre if that row leads to it.
3. A column of the caller's row, if the query does not select its table.

So no filter that a client can steer reads a column which the query leaves out of a table, whatever the game's calls do. The first kind tells the client nothing that it is not sent. The other two are grants that the manual states: a game that lets a client choose its viewer shows it that row, as it does with `.keys(q.row(...).pal)`.

| Option | Why it lost |
|---|---|
| Only the first kind | The stealth guide of 0.5 would be refused as soon as a game added `.nearest()` or a second filter, and a table can be in only one select |
| Keep the comparison of a hidden column with the viewer's own | A publish cannot tell whether a call guards that column. It was kept for games of secret teams, on the wrong guess that those have no other query. They can use two: one that hides `team` and has the visible heroes, and one that shows it and has the client's own team |
| Treat a row that is not in the result as missing | It would change the results of published games |

## Cost

More games must change a query before their next publish. The audit's queries `allies` and `spy` now show `guild`. Stored games keep their filters, so the oracle and the gateway's tests compile theirs without this check, and are otherwise unchanged.

## Test

`no_row_that_a_client_controls_or_names_gives_a_hidden_column_away` in `crates/script/tests/logic/declarations.rs` has 19 more forms that must be refused. Five that it and its neighbour used to accept are of those kinds. The finder's script showed the bug without the fix, and its game is now refused.
