# shift-3: The status forgets a dead agent when nodes restart, and called a healthy standby dead

**Status:** partly fixed

## How it showed

An independent tester of the operator's tools (a model) killed the agent of one of two locations, and restarted the nodes in turn. `zonedb status` then no longer named it. A standby that was given `backup/` beside `backup` was named as dead.

## Cause

Each node keeps its list of agents in memory, by their locations as they were typed.

## Fix

An agent reports its location's canonical name.

## What is left

A node that restarts forgets the list, and the status shows one node's. Agents on two machines that write to local folders with one path count as one. Keeping the list in the directory has not been tried.

## Test

`backup::operating::the_status_names_a_location_whose_agent_has_died_beside_another` spells one location with a slash at its end. `testing/known-bugs/shift/3_silent_agent_is_forgotten.py` is expected to fail.

## Cost

The status shows a folder by its absolute path.
