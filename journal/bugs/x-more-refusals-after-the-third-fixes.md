# x-more-refusals: Busy gateways refuse more calls than before

**Status:** open

## How it showed

A developer (a model) measured [the third set of fixes](../cost-of-the-third-fixes.md). The median run of `world.toml --gateways 9` had 3,310 calls refused, where it had 810, and two of three runs missed the bound of 0.1%. The town's p99 from call to view rose from 187 to 352 ms. No promise broke.

## Cause

It has not been traced. The changes to late streams (c2f6c4b2) and to closings and walks (f8fe863c) are on that path.

## Test

Only that workload shows it.
