# ops-12: `drain 2` emptied node 2, although a machine was named `2` too

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) used numbers for both. The command said that the node was empty, and machine 2 had the only copies of three zones.

## Cause

The commands that take a node preferred an id to a name.

## Fix

`drain` and `stop-waiting` refuse a name that could mean different nodes, and ask for addresses.

## Test

`a_name_that_is_one_nodes_id_and_anothers_machine_is_refused`, in `crates/zonedb/src/operate/mod.rs`.

## Cost

A script that relied on that preference must use an address.
