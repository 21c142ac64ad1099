# x-history-lost: A zone that has lost transactions stops until the world is restored

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. A gateway or backup agent that finds lost transactions exits, and the zone stops until the whole world is restored. This replaced the repairs of backup-241 and backup-2421.

The promises concerned: L1; documented.

## What is left to try

Deliberate. It follows only from a loss in section 1.

## Test

Tests demand the stop.
