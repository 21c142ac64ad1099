# Runs after the work on speed

**Ordinary play and marching crowds are faster than in release 0.5. The main job on full gateways is about a tenth slower.**

Both builds are the shipped ones, guided by a profile, and the same bench played both with the checker on. *New* is `3c01658b` with the hub's beat, so it lacks [the later weights of late crowds](bugs/x-crowd-cliff.md) and five small fixes. No run of the new build broke a promise. Times are in milliseconds.

## The main job

These ran by turns on a machine of 32 cores that did nothing else. A dagger (†) marks a run from which its host withheld 3 to 26% of the time. In the others it was 0.1% or less.

| | Build | View p50 | View p99 | The town's p99 | Ack p99 | Gateways' µs a player-second | Bounds met |
|---|---|---|---|---|---|---|---|
| `world --gateways 9` | 0.5 | 76†, 53, 53 | 361†, 107, 105 | 639†, 90, 109 | 151†, 26, 28 | 273†, 257, 246 | 7†, 12, 11 of 14 |
| | New | 97†, 54, 53 | 357†, **117, 118** | 458†, 133, 153 | 179†, 34, 33 | 277†, 275, 274 | 7†, 11, 11 |
| `capacity --scale 0.75 --gateways 9 --edges 6` | 0.5 | 115†, 78, 75 | 235†, 164, 158 | 273†, 182, 176 | 92†, 46, 45 | 82†, 80, 80 | 7†, 9, 9 of 15 |
| | New | 83, 84, 82 | **169, 172, 179** | 188, 196, 209 | 52, 55, 51 | 73, 76, 75 | 8, 8, 8 |
| `quiet` | 0.5 | 7.8†, 4.2, 4.3 | 17†, 7.8, 7.7 | | 12†, 4.2, 4.1 | | 3†, 5, 5 of 5 |
| | New | 4.3, 4.4, 4.1 | 7.7, 7.9, 7.4 | | 4.1, 4.3, 4.0 | | 5, 5, 5 |

The aims were all 14 bounds of `world` and a p99 of 130 in `capacity`. Both are missed, and [both workloads are slower than before](bugs/x-full-gateways-are-slower.md).
Each change had been measured against `3770dccc`, in plain builds at a smaller scale. That commit has the first bug fixes of release 0.6, whose cost nobody had measured. Comparing with release 0.5 only at the end was our mistake.

## Overloads

These ran by turns in the same way. The host withheld 3% in release 0.5's first run of `three_armies`, and 2% in its second of `action`.

| | Build | Calls that failed, % | View p50 | View p99 | Resets | Promises |
|---|---|---|---|---|---|---|
| `three_armies` | 0.5 | 29, 22, 24 | 160, 99, 127 | 9,716, 9,028, 10,412 | 18,683, 14,017, 14,159 | L1 and S5 broke in the first |
| | New | **1.97, 2.25, 4.12** | 104, 116, 129 | 1,697, 1,701, 2,247 | 106, 802, 782 | Held |
| `action --gateways 9 --edges 5` | 0.5 | 1.4, 4.8, 1.8 | 85, 95, 88 | 443, 1,332, 449 | 0, 110, 72 | Held |
| | New | **3.3, 0.9, 1.4** | 96, 93, 86 | 857, 394, 451 | 0, 0, 0 | Held |

The aims were under 2% and under 0.1%. The first was met in one run of three. `action` is no better than before: the step from the 9.6% that was last reported comes with a fourth gateway, in both releases.

## Ordinary play

Each figure is **one run,** on 16 cores beside another of these workloads, through edges. Release 0.5 comes first. It lost 2% to its host in `dungeons` and the first run of `friends`.

| | View p50 | View p99 | Gateways' µs a player-second | For a frame | Bounds met |
|---|--:|--:|--:|--:|--:|
| `friends` | 50, 39 | 100, 70 | 345, 223 | 27.6, 14.7 | 9, 10 of 10 |
| `friends` again | 38, 38 | 90, 70 | 323, 229 | 22.1, 14.9 | 10, 10 of 10 |
| `bazaar` | 16, 16 | 43, 41 | 61, 54 | 8.0, 7.0 | 10, 10 of 10 |
| `dungeons` | 33, 28 | 72, 61 | 109, 104 | 8.9, 7.9 | 9, 9 of 9 |
| `outback` | 22, 21 | 68, 42 | 153, 125 | 20.7, 15.8 | 8, 8 of 8 |
| `herds` | 42, 37 | 87, 70 | 85, 100 | 7.0, 7.5 | 9, 9 of 9 |

On that machine `capacity` costs gateways 6.5 µs a frame. So `friends` and `outback` are at 2.3 and 2.4 times that, and miss the aim of twice. Both have short ticks and small groups.

## Not measured

`hot_zone` still has no figure for the shipped build, and the workloads of ordinary play have not run in it with direct clients.
