# outside-4: A package's `require`s run in alphabetical order, also those that it never reaches

**Status:** fixed

## How it showed

An independent tester of what zonedb is built on (a model) found it on real processes, by comparing games with Node 20. A player was charged 0 in place of 100, because of a file that was required only under a false condition.

## Cause

Each `require` became an import at the top of its file.

## Fix

Each CommonJS file becomes a module that exports a function, which runs the file once. Cycles now work as in Node, and a file that throws runs again at its next `require`.
A file that is first required in a run cannot be cached beyond it, since no other server would have run it. It is loaded and sealed for that run, so one that keeps state rejects the run.
An ES module cannot be run on demand, so a `require` of one is refused at the publish.

## Test

`a_commonjs_file_runs_once_when_it_is_first_required` in `crates/script/tests/logic/imports.rs`, and the test after it.

## Cost

A file that only runs require is run in each of them. A game with CommonJS files makes one more call after each run. A published game keeps its old order until it is published again.
A node of release 0.3 rejects a run that is the first to require a file.
