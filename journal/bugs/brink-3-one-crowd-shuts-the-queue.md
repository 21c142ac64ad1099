# brink-3: One dense crowd keeps everybody from logging in, anywhere in the world

**Status:** fixed

**Class:** hang or crash

An independent tester of heavy load (a model) found it. While 2,400 players danced in one square, logins far away took 16 s, although those who played there were served promptly.

A thread judged its room by the longest round of all, and a dense crowd is kept late on purpose.
Crowds now count only if newcomers are joining them. [Room for logins](../room-for-logins.md) has the design and its cost.

`a_crowd_that_is_too_dense_keeps_nobody_from_logging_in_elsewhere` in the gateway's tests shows the bug with `Bug::DoorGoesByCrowds` planted.
The finder's script held in the two runs that ended in time, and failed in two of three before the fix. That is weak evidence: in the runs that held, the crowd's median view was only 31 to 123 ms, against 740 in those that failed.
