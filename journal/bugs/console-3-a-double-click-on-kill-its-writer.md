# console-3: A double click on "Kill its writer" kills two nodes of three

**Status:** open

## How it showed

An independent tester of the console (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** HANG. **Takes:** plain use. 3 of 3 tries.

The second request kills the newly elected writer. The world stops until the nodes are back, and the page names only one of them.

## Test

It has no automatic test. The steps above show it in a browser.
