# x-socket-seems-full: The simulator can report a needless reset of a client that was late

**Status:** open

## How it showed

Seed 43001312 of `zonedb-sim --focus shedding` broke S6 on `554173a7`: "it got a snapshot that it did not ask for, though all that it lacked was within retention". About 500 other seeds of that focus passed.

## Cause

The gateway was slowed 1,500 times, and cut streams that were 0.3 s late. The client's frontier stayed at 6.96 s. It was told of a stall at 9.41 s, and was reset at 10.80 s. So it had been late for over 2 s, and S6 allows the reset.

The checker leaves out the time for which a narrow link is full. The simulator told it that this link was full from 6.05 s to 10.80 s, although its client had nothing to read for up to a second at a time.
By reading, the simulator counts a message as unread from the start of the turn that sends it, and this gateway's turns took a second. The link then seems full throughout, which leaves no lateness.

## What is left to try

Count a message as unread only from the moment at which it is sent. That changes when sockets fill, and so the course of every seed.

## Test

None. Seeds change with the code.
