# console-5: Smaller faults of the pages

**Status:** open

## How it showed

An independent tester of the console (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** PROMISE.

- A double click on Wolfmarch's Say posts the line twice, and a late answer erases the next line's draft.
- An admin token that is pasted with curly quotes gives "this page's gateway does not answer". After a reload the sign-in form is gone.
- When the directory's writer changes, working gateways are shown as "silent" for a moment.
- "Node 1 was killed" stays for minutes after the node is back.

## Test

It has no automatic test. The steps above show it in a browser.
