# tools-11: A waiting `drain MACHINE` undoes a confirmed `drain --undo`

**Status:** open

## How it showed

An independent tester of the operator's tools (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE, minor. **Takes:** plain use, with two nodes on a machine. **Promise:** OP5.
- **Cause:** `drain_with_progress` (crates/operator/src/orders.rs) calls `set_draining(node, true)` again when each node's turn comes. **Sibling:** an order that is sent again after a lost answer.

## Test

`testing/known-bugs/tools/11_drain_undoes_an_undo.py` is expected to fail.
