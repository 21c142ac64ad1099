# reed-3: A returning player waits its turn, and is redirected to the back of another queue

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of the client libraries (a model) found it on real processes. Players who connect straight to gateways came back to a full world with tokens of over five minutes. Of 16, 11 queued twice. With `--redirects off` none did.

## Cause

By reading: `Logins::would_queue` takes any token for one that skips the queue. The gateway redirects the client by its token's zone before any frame, and so with the token that has just been judged too old.

## Fix

An edge does not redirect a client that has waited with a token, until a frame has given it another. It moves that client instead, as it does a newcomer.

## Test

`a_player_who_has_waited_with_an_old_token_is_moved_and_not_redirected`, in the edge's `logins`. We saw it fail without the fix. The finder's script was not run again.
