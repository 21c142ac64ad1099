# Long frames in a wave

**The problem.** A long frame passes three stages: a gateway writes it as a draft, a channel carries it in chunks, and an edge compresses it or writes it as JSON. The first and the last began every frame that came, and shared their time equally.
With 6,000 snapshots of 130 kB at one edge thread, each client heard nothing between its slices and dialled again, so under 30 had theirs after a minute ([stress-1](bugs/stress-1-wave-of-logins-never-ends.md)).
Frames that waited for the compressor got half of 400 fast readers dropped ([stress-2](bugs/stress-2-wave-of-snapshots-drops-fast-readers.md)), and the first slices of 1,000 drafts took over 2 GiB ([access-3000](bugs/access-3000-first-slices-exhaust-a-gateway.md)).

**The rule.** Each stage finishes what it has begun before it begins much more, and tells the stage before it when too much is waiting.

Only the options that were kept have been built. The others were judged by reasoning.

| The order at an edge | Why not |
|---|---|
| One line, in the order of arrival | A few guests with 16 MiB each would hold up every small snapshot for seconds |
| The shortest first | A steady wave of small snapshots would starve a large one |
| **A line for each class of size, with two begun in each** | Kept. About a dozen frames take turns, so no begun frame falls silent |

| Holding gateways back | Why not |
|---|---|
| Withhold acknowledgements | It closes the windows for other clients' short frames and answers |
| Give no credit to clients that await a snapshot | An edge does not know whose query a publish has redefined |
| **A record that says that the edge is laden** | Kept. Gateways already held long frames back for a laden channel |

Its threshold is 128 MiB. At a channel's 32 MiB, three guests could make everybody's snapshots wait.

With these, all 6,000 players had their snapshots after 18 s with one connection each, and none of the 400 was dropped. That was one run of each, on a machine with a load of over 100 on 32 cores.
