# replication-1160: Over a slow link a node never gets its copy of the shared tables

**Status:** fixed

## How it showed

The fixer of [replication-1041](replication-1041-snapshots-never-finish-over-a-slow-link.md) found it by reading, and showed it on the cores. An independent tester saw it on real processes: at 2 Mbit/s, a restarted node lacked 5 MB of shared tables after 72 s, in which the links had carried 36 MB.

## Cause

A page that had not come after 400 ms was asked for again, and after four tries the node began again with the first page. Each duplicate made the next page later.

## Fix

The node sends a small message whose answer queues behind the page, and asks again only if that answer comes first. A wait in which the source's node is heard no longer counts as a try, for up to 30 s a page.
The first page is still asked for every 50 ms until one comes. The transfer now outlasts those duplicates.

## Test

`the_shared_tables_are_copied_over_a_slow_link`, in `crates/node/tests/node/slow_links.rs`.

## Cost

Nodes have two new messages. A page that was really lost is asked for one round trip later.

## Review

An independent tester reran the first case on real processes, and it held.
