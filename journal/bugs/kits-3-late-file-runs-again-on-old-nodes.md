# kits-3: A game with a lazily required file gives other answers on nodes of release 0.3

**Status:** fixed

## How it showed

An independent tester of the clients and connectors (a model) found it on real processes. A gem sold for 500 after a publish under release 0.4, and for 1 after going back.

## Cause

The sandbox of release 0.3 ran a file that a function requires at each `require`, so its class differed from itself.

## Fix

On such a node, the generated code loads those files before the game is sealed, once all modules have run. The publish has seen that they change nothing else, so the results are the same.

## Test

`such_a_file_runs_once_without_the_sandbox_s_help_too` in `crates/script/tests/logic/imports.rs`.

## Cost

About 150 more bytes of generated code for each CommonJS file, and 70 for each `require`.
