# Storms with long backlogs

## The problem

`storm_tls.toml` resumes 50,000 clients twice. In the second storm they have been away for 5 s. Its slowest resume had gone from 11.3 s with 886 resets, at `e60fe337`, to 30 s with 27,929, at `00b8fe23`.

Most runs here are of a half: 25,000 clients on two gateway threads and five edges, with that storm alone. It collapsed as the whole did, with rounds of up to 17 s.

## The cause

The gateways' own series gave it away. In the collapse a thread was busy for 4.9 of every 5 s and **counted 0.2 to 0.4 s of work**. It began 3,000 groups in those 5 s for 2,000 frames, and `Window::new` led the profile.

1. Every client watches 20 creatures that take 200 blows a second, so after 5 s it is owed over 1,000 updates.
2. A group reckoned 48 bytes or more for each against 64 KiB, although it writes a fraction of that. So it refused a frame of over about 1,170 changes, after all its work.
3. A refusal was booked as the late client's whole budget of 3 ms, which ended a crowd's lane of 2 ms. The next lane built the window again, which had some 20,000 changes, for one to three clients.
4. Only members that got a frame paid for the window, so the scheduler saw none of this.
5. [Catching up in groups](cheap-arrivals.md) had put the backlogs in the sweep. So those who had already caught up waited for the same rounds, lost 5 s, and were reset. A stream with a long frame was not parked again.

In the first storm, to which that work was tuned, backlogs stayed under the limit. The new shares of an overloaded thread and the end of the edges' pause were suspected too, and neither has had to change.

## The decision

**An arrival stays out of the sweeps until it is up to date.** It waits in a queue that only arrivals are in, and the first there takes up to 63 waiting neighbours along in one group.

- A group makes frames of as many changes as a stream does, which is 4,096. Members that begin at different positions share the reading of a fixed area.
- A refusal does not end a group, and neither does anything else before its members have taken as long as its window. The zone pays the part of the window that no member does.
- Arrivals get a quarter of their class's time, and three quarters once they are late. That falls to half when the sweep waits for 400 ms, and to an eighth at a second, from where calls would be refused.
- A hand-over is no arrival, so it never waits behind a storm.
