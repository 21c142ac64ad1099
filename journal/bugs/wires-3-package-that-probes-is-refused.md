# wires-3: A package that probed for an optional one, or for Node, was refused

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. `try { require.resolve("extras") } catch {}` ended the publish, although that package was not installed. Tests of `module.require` and `typeof(__dirname)` took the branch for Node. Release 0.3 ran all of these.

## Cause

The fix of [plugs-4](plugs-4-computed-require-takes-its-fallback.md) looked for no name but those of a plain `require`, and found tests for Node by their spelling.

## Fix

A publish also looks for the constants of `require.resolve` and `module.require`, and the lack of those can be caught. `require.resolve` gives the path of a file that the same file requires. Tests for Node are found in the syntax tree.

## Test

`a_package_may_ask_whether_another_is_installed_or_whether_it_runs_in_node`, in `crates/script/tests/logic/imports.rs`.

## Cost

A file that exists and is named only by `require.resolve` or `module.require` is still refused, since publishing it could bring in a whole tool that is never run.
