# k-tickets: TLS tickets keep a secret that has been rotated out

**Status:** open
**Class:** security hole

## How it showed

A reviewer of the documents and the code (a model) listed it. A leaked secret opens recorded TLS 1.2 sessions until the server restarts.

## Cause

The key of the tickets is derived once, at the start.

## A fix to try

Derive it again when the secrets change, and issue no tickets under TLS 1.2.

## Test

[`k/tickets.py`](../../testing/known-bugs/k/tickets.py) is expected to fail.
