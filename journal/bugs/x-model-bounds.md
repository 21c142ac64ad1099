# x-model-bounds: Some of the membership model's bounds have never run to their end

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. Several of the membership model's bounds with two losses during a move have never been run to their end. One unrun bound had hidden a real loss, which about 1 in 150 simulator seeds then showed (`journal/disk-identity.md`, seed 880045).

The promises concerned: C3.

## What is left to try

Run them to the end.

## Test

None shows it.
