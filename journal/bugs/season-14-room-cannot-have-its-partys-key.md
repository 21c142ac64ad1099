# season-14: A room cannot have its party's key, if `ctx.insert` has made the party

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of a studio's routine (a model) found it on real processes. The guide to rooms offers a party's key as a room's. With a generated key the insert always failed, and the error's advice would make one room for each member.

## Cause

A generated key may not be chosen in any table, and the guide was written for parties with chosen keys.

## A fix to try

Derive the room's key with `keyOf`, and say so in the guide and in the error.

## Test

[`season/14_room_cannot_have_its_partys_key.py`](../../testing/known-bugs/season/14_room_cannot_have_its_partys_key.py) is expected to fail.
