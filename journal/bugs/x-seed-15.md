# x-seed-15: One seed once broke R2

**Status:** open

## How it showed

A developer (a model) saw `zonedb-sim --subjects --focus moves --seed 15` break R2, on a branch from before the commit "Tell gateways of expired empty transactions as a lull". It has passed since.

## Cause

It has not been traced. That commit fixed a cause of the same report in another seed, but it may also just have shifted this one.

## What is left to try

A sweep of 20,000 new seeds on the same code would close it. [About 3,000](../excuses.md#what-the-sweeps-found) on `554173a7` broke no R2, of which 250 had `--subjects` and 40 `--focus moves`. Nor did 1,470 on `6b4b3a1e`.

## Test

The seed is part of `testing/sim/tests/seeds.rs`.
