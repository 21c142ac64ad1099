# sluice-2: A place in the queue of logins is lost at a reconnect, once the edges have run for a minute

**Status:** fixed
**Class:** other broken promise

An independent tester of gateways (a model) found it in the fix of [k-queue-place](k-queue-place.md). In a queue that had not moved for a minute, four clients who had come first got places 5 to 8 at another edge, and the head of a queue could go to the back of its own.

An edge refuses a place whose turn has long passed. It took the ticket at the head of its queue for one whose turn had come, although it had let nobody in. It now goes by the last ticket that it has let in, or by the time while it has openings to spare, less a second.

`a_place_is_kept_for_as_long_as_nobody_behind_it_is_let_in`, in the edge's `logins`, covers it, and was not run without the fix. The finder's script held in one run.
The test of a client that comes back too late had relied on the mistake, since its queue never moved. Its world now has room for a moment.
