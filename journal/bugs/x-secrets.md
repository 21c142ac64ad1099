# x-secrets: A leaked secret cannot be contained

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. A JWT cannot be revoked without `onAdmit`. The cluster's secret lets its holder be any node. A leaked signing secret forges guests. Backups are not encrypted.

The promises concerned: None; limits of the design.

## What is left to try

Each is a new feature.

## Test

None shows it.
