# x-limit-rank: A gateway panicked once in `Limit::rank`

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. A gateway panicked once in `Limit::rank` under the query fuzzer, at 8df43c4b. That d0022c3d cures it is only inferred: the panic did not recur without that commit either.

The promises concerned: L1, L4.

## What is left to try

It did not recur in 23 more runs.

## Test

None shows it.
