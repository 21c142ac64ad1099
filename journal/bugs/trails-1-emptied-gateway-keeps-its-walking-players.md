# trails-1: A lagging gateway that the directory has emptied keeps its walking players for good

**Status:** fixed

**Class:** other broken promise

## How it showed

An independent tester (a model) delayed all that one gateway of two sent by 300 ms. After 26 s it had no zones and still 14 of 25 clients, whose steps took over a second.

## Cause

A client whose calls are being declined is not handed over, so that those can still be refused (C8). Any declined call counted, also one that was only early for its predecessor, and [trails-2](trails-2-one-crossing-doubles-every-later-call.md) kept that going for ever.

## Fix

That of trails-2. A client also counts as declining only for the head of a line, since a call behind another says nothing of its shard. The same test decides whether a newcomer is sent on.

## Cost

None is known.

## Test

`router::tests::one_decline_neither_slows_a_clients_later_calls_nor_keeps_it_declining`.
It was not seen to fail without the fix. The tester's script holds: the slow gateway had no client left.
