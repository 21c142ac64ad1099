# access-850: An `onConnect` that waits runs with the roles of an earlier JWT

**Status:** fixed

## How it showed

An independent tester found it on real processes. A player whose 6,000 rows swamped her `onConnect` connected with the role `gm`, and left. She came back 15 s later without the role, and dropped the rows.
The hook then ran with the role `gm`, and never with her new claims. No release had this bug.

## Cause

A fix of [logic-204](logic-204-stuffed-table-fails-a-reply.md) stored the claims of a swamped `onConnect` until the hook could run. They did not expire, and a later connection did not replace them.

## Fix

That part of the fix was undone, together with its stored form of leases. A swamped `onConnect` is logged and counts as having run, as in release 0.2.

To let each arrival replace the stored claims was considered. The hook could then still run with the roles of a second connection that had long closed, and [hooks-851](hooks-851-swamped-connect-hook-holds-up-the-disconnect-hook.md) would need a rule of its own.

## Test

`a_swamped_connect_hook_keeps_no_claims_for_a_later_visit` in `crates/shard/tests/shard/waiting.rs` fails without the change.

## Cost

logic-204 is open again for `onConnect`.

## Review

An independent tester attacked the fix on real processes. The script that first showed the bug now passes.
