# x-bad-token: A token of another query once got no reset

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. The short audit once saw no `BadToken` reset for a token of another query. A fault of its forger would explain that, but the record does not show it.

The promises concerned: S7.

## What is left to try

Repeat with tokens from frames that come in pieces.

## Test

None shows it.
