# x-seed-15: One seed once broke R2

**Status:** closed, not seen again

## How it showed

A developer (a model) saw `zonedb-sim --subjects --focus moves --seed 15` break R2, on a branch from before the commit "Tell gateways of expired empty transactions as a lull". It has passed since.

## Cause

It has not been traced. That commit fixed a cause of the same report in another seed, but it may also just have shifted this one.

## Why it is closed

[20,000 new seeds](../proof.md#the-last-sweeps-and-scripts) broke no R2. Of those, 470 had `--subjects` and 470 `--focus moves`. That proves no fix.

## Test

The seed is part of `testing/sim/tests/seeds.rs`.
