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

## Measurements

The whole workload ran three times by turns with `61e53b5c`, on a quiet machine of 32 cores, with plain builds and no warm-up. No promise broke.

| | Before | After | Bound |
|---|---|---|--:|
| Slowest resume, s | 17.3, 16.5, 15.7 | 6.3, 5.9, 6.2 | 3 |
| Resets | 16,569, 8,366, 11,389 | 0, 0, 0 | 0 |
| Calls that failed, % | 2.2, 1.1, 1.2 | at most 0.003 | 2 |
| View p99.9 at the gateway's loss, ms | 5,857, 3,432, 2,065 | 1,074, 1,067, 1,129 | 800 |
| View p99 between the storms, ms | 166, 187, 189 | 157, 179, 143 | 150 |

The rest are single runs. When the 1,200 players of `slice.toml`'s festival resumed after a second away, the slowest took 213 ms before and 254 ms after. None was reset, and the view p99 was 201 and 203.

With the later changes to edges' windows, and on an idle host, the half's two storms took 1.3 and 2.8 s, and reset nobody.

The rig's clock follows counted work, so it flatters the old code, whose windows were free. There 900 arrivals after 6 s away took 2.1 s, during which those who had stayed had no frame. They now take longer, and share the thread with them.

The parts were not all timed by themselves.

| Step | Evidence |
|---|---|
| Long frames in groups, and backlogs in the one queue | The half with both storms went from a collapse to 5.1 s and no reset. The host also stole 16% of the first run and 0.5% of the second |
| A queue for arrivals | In the gateway's rig, 900 players came back after 20 s. One who had stayed went 22.8 s without a frame, since it needed the queue once. Then none waited for over 0.7 s |
| Three quarters for late arrivals | The half's second storm took 3.5 s against 4.6. That run also had the shorter groups of the next table |

## What lost

| Option | Why |
|---|---|
| A group goes on for four times its window's work, in backlogs of up to 128 members | A dense crowd's bystanders waited 166 ms in the rig, where 150 are allowed |
| A crowd's lane of 2 ms, as before | They waited 194 ms. Refusals had been booked so high that lanes seldom took their whole time. A lane now has 1 ms, and as much again for the refused |
| Arrivals keep half of the time however late the sweep is | In an overloaded festival the sweep's rounds grew to over 5 s, and those who had caught up were reset |
| Three quarters until the sweep waits a second | Players who had stayed waited 1.1 s for a frame |

The rig's tests of overload are sensitive to these constants, and neighbouring values fail one or another of them.

## What is left

**The bound of 3 s is missed by a factor of two.** A resume after 7 s needs at least a welcome of 15 µs, a search of 25, two frames of 6, and 1,500 ops of 8 ns. That is about 65 µs, or 0.8 s for a thread's 12,500.
In the half, the queue of arrivals took about 0.95 s of a thread without the welcomes, and the hellos came over 1.1 s. The rest went on rounds for those who were back.
The whole has twice the changes in each window, and loses the zone's writer just before the storm. Its edges are 89% busy on average. Its 6 s have not been traced.

- A backlog of over 4,096 changes or 15 s is still made alone. The rig's storm took 3.2 times the counted work after 20 s away as after 6. A group could cut its frames short instead, as a stream does.
- On a thread that is full without them, arrivals get an eighth of the time, and are reset once they have lost 30 s. Before, everybody was late and some of each kind were reset sooner.
- **`login_wave.toml` misses its bounds, with or without this.** In one pair of runs, those who were playing had a p99 of 215 and then 170 ms during the wave. But newcomers took 22 s to their snapshots in both, where 1 s is allowed.
  The gateways were 82% busy on average. The likely cause is that [the queue of logins](queue-of-logins.md) holds newcomers back whenever a round takes over 90 ms, which was not confirmed.
