# console-5: Smaller faults of the pages

**Status:** fixed

## How it showed

An independent tester of the console (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** PROMISE.

- A double click on Wolfmarch's Say posts the line twice, and a late answer erases the next line's draft.
- An admin token that is pasted with curly quotes gives "this page's gateway does not answer". After a reload the sign-in form is gone.
- When the directory's writer changes, working gateways are shown as "silent" for a moment.
- "Node 1 was killed" stays for minutes after the node is back.

## Fix

- Wolfmarch's forms take their text at once, and put it back on a failure unless there is a new draft.
- A token that no header can carry counts as a wrong token, so the form stays.
- A new writer of the directory gives no overview until the gateways on the map have reported, or have had 1.5 s to. Without an overview, the console shows gateways as `unknown`, and `status --check` fails and says why.
- The news of a kill goes once the cluster is healthy again.

## Test

The cases of the token and the kill in `clients/typescript/test/console.test.ts`, the double click in `wolfmarch.test.ts` beside it, and `a_new_writer_reports_no_gateway_as_missing_before_that_has_had_time_to_report` in `crates/directory/tests/plans/regions.rs`. Each fails without the fix.

## Cost

A command can wait up to 2 s longer just after the directory's writer has changed.
