# x-socket-seems-full: The simulator can report a needless reset of a client that was late

**Status:** fixed

## How it showed

Seed 43001312 of `zonedb-sim --focus shedding` broke S6 on `554173a7`: "it got a snapshot that it did not ask for, though all that it lacked was within retention". About 500 other seeds of that focus passed.

## Cause

The gateway was slowed 1,500 times, and cut streams that were 0.3 s late. The client's frontier stayed at 6.96 s. It was told of a stall at 9.41 s, and was reset at 10.80 s. So it had been late for over 2 s, and S6 allows the reset.

The checker leaves out the time for which a narrow link is full. The simulator told it that this link was full from 6.05 s to 10.80 s, although its client had nothing to read for up to a second at a time.
A trace confirmed that the simulator counted a message as unread from the start of the turn that sends it, and this gateway's turns took a second. The link then seemed full while the client had nothing to read, which left too little lateness. The gateway had never been told that the socket was full.

## Fix

The simulator no longer reports a link as full while its client has read all that has left. Sockets fill and drain as before, so no seed takes another course. The checker then excuses less of a late frame, and more of a reset.

## Test

The seed passes on `554173a7` with only this change. No test pins it.
