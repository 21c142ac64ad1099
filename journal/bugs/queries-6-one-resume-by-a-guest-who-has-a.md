# queries-6: One resume by a guest who has a `q.row()` query stops the gateway for everybody

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A market has 10,000 listings whose prices change once a second. A guest with 31 queries of it and one of its guild is away for 30 s, and resumes once. A bystander in another zone then waits about 19 s to see its own write. With a plain query in place of the guild's it waits 0.2 s. No column has to change, and the same token can be replayed. This breaks L2.
For every frame that is cut short, `may_end_early` (`stream/references.rs`) surveys the whole remaining backlog of every query, with no slices, only to learn whether a column has changed.
Follow only the aiming rows for that check, and do it once for a catch-up.

## Fix

No fix has been tried yet.

## Test

[`queries/one_resume_stops_gateway.py`](../../known-bugs/queries/one_resume_stops_gateway.py), which is expected to fail.
