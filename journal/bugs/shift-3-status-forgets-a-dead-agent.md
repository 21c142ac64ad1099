# shift-3: The status forgets a dead agent when nodes restart, and called a healthy standby dead

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) killed the agent of one of two locations, and restarted the nodes in turn. `zonedb status` then no longer named it. A standby that was given `backup/` beside `backup` was named as dead.

## Cause

Each node keeps its list of agents in memory, by their locations as they were typed.

## Fix

An agent reports its location's canonical name.

Agents of different locations also leave notes in the directory's record of commands. One that starts says so, if another location has ever been recorded. One that sees a later command from elsewhere says that it continues, at most once an hour. A node that has the directory names each location with such a note from the last day, unless it has heard that agent since it started. The status prefers such a node's report.
The receipts alone would not do: they have only a checksum of the location, and do not tell a location that was replaced from one that runs beside another.

## Two machines with one path

Their agents counted as one. The agent's own host name would not do, since a standby on a shared file system would then be named as dead.
So the first agent writes its host's name into the folder, as `.host`, and every agent reports that with the path. Nodes tell locations apart by both, and show the host only when they name a silent agent.
The first agent also leaves one note, because the two folders' receipts are alike. A folder that is copied to another machine keeps its name.

## Test

`backup::operating::the_status_names_a_location_whose_agent_has_died_beside_another` spells one location with a slash at its end, and restarts the node. It was seen to fail without the fix, and the finder's script holds. `a_folder_is_reported_with_the_host_that_first_wrote_to_it` covers the names of two folders with one path. Two real agents with such folders were run by hand. The dead one was not named without the fix, and with it was named also after a restart of the node.

## Cost

The status shows a folder by its absolute path. With several locations, each agent takes [two](cairn-4-notes-displace-commands.md) of the 4,096 commands that the directory keeps. With one it takes one for a new folder, and reads the commands again whenever the map has changed, once a second at most.
