# reed-3: A returning player waits its turn, and is redirected to the back of another queue

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of the client libraries (a model) found it on real processes. Players who connect straight to gateways came back to a full world with tokens of over five minutes. Of 16, 11 queued twice. With `--redirects off` none did.

## Cause

By reading: `Logins::would_queue` takes any token for one that skips the queue. The gateway redirects the client by its token's zone before any frame, and so with the token that has just been judged too old.

## A fix to try

Count a token only if a frame of this connection has made it, or give each welcomed client a sealed ticket. That would also fix [reed-4](reed-4-players-queue-twice-after-a-restore.md).

## Test

None yet. The finder's script needs a harness that is not in this repository.
