# trails-11: The calls of clients in the queue of logins get a player's calls refused

**Status:** fixed

**Class:** other broken promise

An independent tester (a model) found it. With 40 newcomers waiting, each with under 4 MiB of calls, 139 of a player's 300 small calls were refused.

An edge's thread had one limit for all unanswered calls, and nothing ends those of a client that waits.
The calls of waiting clients are now counted apart, against 32 MiB. A client without an opening counts as waiting from its hello if it has no token, and otherwise from when it is sent back. So a player who resumes with many calls is not harmed by the queue either. The table of limits now has both limits.

The fix costs a waiting client its calls beyond 16 KiB, once the queue holds 32 MiB of them.

`the_calls_of_those_who_wait_take_no_room_from_those_who_play` in the edge's tests shows it. That test was not seen to fail without the fix. The finder's script holds.
