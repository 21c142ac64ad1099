# logics-2: Before `finalize`, a publish makes a game that fails on the old nodes

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes, in the first fix of outside-4. On nodes of release 0.3, a `require` inside a function threw, and four of six refunds were lost with their timers.

## Cause

The generated code called a function that only the new sandbox has.

## Fix

Without the sandbox's help, the generated code runs such a file at each `require`.

## Test

The tester's script, which needs a binary of release 0.3, failed before and holds now. The project's suites have no test of it.

## Cost

On a node of release 0.3, two `require`s of such a file give different objects, and a cycle of such files overflows the stack.
