# What the fixes of `23e19fe7` cost

Between release 0.2.0 (`501c02f`) and `23e19fe7` we only fixed [bugs](bugs.md). These runs followed what that did to speed.

`world.toml --gateways 9` ran three times each on `501c02f` and on `cfc1264`, which has the first half of these fixes, alternately on one 32-core machine. The p99 from call to view rose from 104, 114 and 110 ms to 119, 121 and 119 ms,
against a bound of 100 ms. The p99 of a new subscription rose from 145 to 171 ms to 217 to 228 ms. The processor time was the same, no call was refused, and no promise was broken.
With the later fixes, the same workload broke L1 in all three runs, because its gateways fell behind. That [has been fixed](bugs/edges-483-world-falls-behind.md), at a cost of up to 36 bytes for each change that a gateway keeps of a busy zone.
In three runs each since, the p99 from call to view was 181, 123 and 119 ms, against 113, 100 and 106 ms on `501c02f`, and no promise was broken.
On `7873701`, which has nearly all the fixes, it was 149, 115 and 122 ms, against 111, 120 and 91 ms, with about the same processor time and no promise broken.
In one run each on `dbc4dce`, against `501c02f`, the p99 was 5,100 against 2,468 ms for `storm.toml --tls`, 847 against 615 ms for `peak_faults.toml`, and 4,309 against 1,332 ms for `login_wave.toml`, in which 0.077% of the calls failed, against none. No promise was broken.
On a later build, whose change to late gateways [was then narrowed](bugs/edges-1340-costly-crowd-gets-bystanders-refused.md), one run of `world.toml` had a p99 of 201 ms and 56 refused calls. One run each had 4,276 ms for `storm.toml --tls`, with 2.3% of the calls failed,
and 1,043 ms for `peak_faults.toml`, with 0.5% failed. Two of `login_wave.toml` had 744 and 468 ms, with 0.36% and none failed. `three_armies.toml` broke L1, and no other run broke a promise.
On the next build that was measured, alternately with `501c02f`, `world.toml` had 118 and 139 ms against 110 and 108 ms, with no call refused. One run of `login_wave.toml` had 2,605 against 1,876 ms, with 0.1% of the calls refused, against none. No promise was broken.
On `525d509`, three runs of `world.toml` had a p99 of 133, 132 and 133 ms, against 115, 103 and 94 ms on `501c02f` in turn with them.
The medians were 53, 56 and 55 ms, against 50, 46 and 43 ms. The processor time was the same, one call was refused in all, against none, and no promise was broken.
With the servers of `0213e2d`, one run each of `faults.toml`, with and without edges, `festival.toml`, `borders.toml` and `storm.toml --gateways 13` met every bound and broke no promise. `hot_zone.toml` broke none, and missed four of its nine bounds.
About 45 more fixes have come since, and `world.toml` has not been run on them. Those that add work to ordinary use are 11 bytes in a frame for each subscription of a client that has several, and one commit of the directory for each moment of a backup.
On the final servers, `storm.toml --gateways 13` met every bound twice on a nearly idle machine, with a p99 of 743 and 713 ms, against 727 and 772 ms on `0213e2d` in turn with them.
On a machine that was busy with other work, its gateways fell behind and broke L1 in two runs of three, against none of two on `0213e2d` ([edges-21](bugs/edges-21-three-armies-on-the-march-put-gateways-so.md)). The other work varied, so we do not know whether that difference is real.
On that busy machine, `faults.toml` with and without edges, `festival.toml`, `borders.toml`, and a tenth of `power_cuts.toml` with its three faults, each broke no promise in one run, and missed some of their bounds.
