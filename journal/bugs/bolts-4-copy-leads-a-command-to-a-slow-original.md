# bolts-4: A command for a copy reached live nodes that had yet to answer the copy

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) started one node of a staging copy while the live nodes were paused for 2 s. `publish --drop`, which was pointed at the copy, dropped a table of the live world.

## Cause

The fix of [seals-5](seals-5-publish-to-a-copy-drops-a-live-table.md) trusted an address until it had refused the copy's secret.

## Fix

Only an adopted folder can be such a copy. Its node now names as foreign each listed address to whose node it has no connection. Once it takes part, it names only those that it has tried to reach, since the nodes of a large cluster do not all meet.

## Test

`fencing::a_copy_leads_no_command_to_live_nodes_that_have_yet_to_answer_it`.

## Cost

A command that has heard only adopted nodes does not dial a node that none of them reaches, unless `--join` lists it. By reading, a large copy that lacks some nodes still vouches for a live node that it has never dialled.
