# Runs after the later fixes of recovery and overload

These are plain release builds of `6a55eeba` on a quiet machine of 32 cores, with the checker on. Every run is here. No run that made a report broke a promise. Times are in milliseconds.

## What calm play costs

Each workload was cut to 25 s, and ran by turns with release 0.5. The question was whether [the slow third run at full size](recovery-at-scale.md#a-run-whose-report-was-lost) came from the code.

| | View p50/p99 | Gateways' µs a player-second | Failed, % | Stolen, % |
|---|---|---|---|---|
| `world --gateways 9 --scale 0.8`, release 0.5 | 55/106, 66/140, 61/117 | 289, 325, 315 | 0, 0, 0 | 0.1, 4.1, 0.5 |
| Now | 96/375, 71/165, 54/106 | 360, 351, 331 | 0.58, 0, 0 | 8.0, 2.0, 0.2 |
| `capacity --scale 0.62 --gateways 9 --edges 6`, release 0.5 | 139/790, 117/318, 105/225 | 98, 100, 99 | 2.5, 0.70, 0.20 | 16.9, 2.7, 0.2 |
| Now | 119/255, 103/202, 100/192 | 97, 94, 96 | 0.39, 0.18, 0.005 | 5.1, 0.2, 0.3 |

`capacity`, which has edges as the large runs do, is no dearer. In `world` gateways cost 11% more, as they did [before these fixes](bugs/x-full-gateways-are-slower.md), and stolen time leaves its latency undecided. So nothing here explains that run, and its hosts remain the likely cause.

## Overloads

A run that is *cut* was ended by a time limit that was too short for it, and has no verdict.

| Workload | Bounds met | View p99 | Failed, % | Stolen, % |
|---|---|---|---|---|
| `too_dense_a_crowd` | 9, 9, 9 of 9 | 207, 83, 138 | 0.0002, 0, 0 | 0.3, 0, 0 |
| `too_many_logins` | 7, 7, 7 of 8 | 215, 158, 156 | 11.6, 1.2, 2.2 | 0.8, 0, 0 |
| `flash_crowd`, whose bounds are the bystanders' | 12, 12 of 12, and cut at 70 s | 3,131, 3,000 | 51, 44 | 0, 0 |
| `three_armies` | Cut at 140 s, 2 of 20, and cut | 3,715 | 8.5 | 2.2 |
| `action --gateways 9 --edges 5` | All three cut at about 120 s | | | |

- **`three_armies` may have become worse.** It had 5,623 resets, against 100 to 800 in the shipped build before these fixes. This is one run of a slower build. The suspects are the writer's brake, and the longer time that a redirected resume now gets.
- Nobody has told whether `action` was slow to check, or hung.
- `too_many_logins` missed its players' p99 during the wave, with 251, 167 and 160 against 150. `login_wave` was not run.
