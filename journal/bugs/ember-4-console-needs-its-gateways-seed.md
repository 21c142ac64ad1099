# ember-4: The console's first opening needs the node that its gateway joined

**Status:** open
**Class:** other broken promise

## How it showed

It was found on real processes by an independent tester of healing (a model). A gateway's `--join` named one node, which hung or died. A console that was first opened then got 503 for every request, while the gateway committed its players' calls. It failed in 4 runs of 4, and in release 0.5. It is the rest of [panel-2](panel-2-reads-begin-at-a-hung-node.md).

## Cause

By reading: `Console::operator` makes its `Operator` at the first request, from the seeds alone.

## A fix to try

Give it the addresses of the gateway's map too. No fix has been tried, for lack of time.

## Test

[`ember/4_console_needs_its_gateways_seed.py`](../../testing/known-bugs/ember/4_console_needs_its_gateways_seed.py) is expected to fail.
