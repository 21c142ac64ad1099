# clients-4: A C# game that updates between one and four times a second never leaves a dead server

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

With `Update` every 300 ms, and its edge frozen, the client still says `Live` after 40 s although a second edge is healthy, and its call has no answer. With 200 ms it moves in 2 s. Of two longer runs at 400 ms, one was still there after 70 s, and one got away after 60 s, perhaps because a busy machine made one gap over a second.
The README says that the client "reconnects by itself". `Driver.Update` excuses every other update that is over 250 ms late, and `Link.ExcuseDelay` then sets `LastHeard` to now, so the silence never reaches 1 s.
The same call restarts the clocks of pending attempts. The driver has just read the socket, so a late update needs no excuse for silence. At most, add the gap once to the present deadline.

## Fix

No fix has been tried yet.

## Test

[`clients/csharp_slow_updates_never_reconnect.mjs`](../../known-bugs/clients/csharp_slow_updates_never_reconnect.mjs), which is expected to fail.
