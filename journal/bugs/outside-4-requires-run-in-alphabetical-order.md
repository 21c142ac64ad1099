# outside-4: A package's `require`s run in alphabetical order, also those that it never reaches

**Status:** fixed

## How it showed

An independent tester of what zonedb is built on (a model) found it on real processes, by comparing games with Node 20. A player was charged 0 in place of 100, because of a file that was required only under a false condition.

## Cause

Each `require` became an import at the top of its file.

## Fix

Each CommonJS file becomes a module that exports a function, which runs the file once. Cycles now work as in Node, and a file that throws runs again at its next `require`.
A file that a run may be the first to require is loaded just after the seal ([logics-4](logics-4-late-require-escapes-the-checks.md)).
An ES module cannot be run on demand, so a `require` of one is refused at the publish.

## Test

`a_commonjs_file_runs_once_when_it_is_first_required` in `crates/script/tests/logic/imports.rs`, and the test after it.

## Cost

A published game keeps its old order until it is published again.
