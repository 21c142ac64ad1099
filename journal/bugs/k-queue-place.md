# k-queue-place: A client loses its place in the queue of logins if it reconnects

**Status:** open
**Class:** other broken promise

## How it showed

A reviewer of the documents and the code (a model) listed it. A JWT that expires during the wait does the same, and a queued client's calls get no answer, against C8.

## Cause

A place belongs to one connection.

## A fix to try

Give a waiting client a sealed ticket with its time, as [logins-1](logins-1-quiet-token-is-queued.md) needs for players. Refuse a queued client's calls after 2 s.

## Test

None. That of logins-1 shows the other half.
