# sockets-10: A newcomer whose JWT expires twice in the queue of logins is refused for good

**Status:** fixed

**Class:** other broken promise

Found by an independent tester of the clients and the front door (a model).

## How it showed

When the overload ended, `connect` rejected with `unauthorized`, and never asked its `token` function for a third JWT.

## Cause

The clients counted their patience from the first refusal, and only a `Welcome` started it afresh. The wait in the queue used it up.

## Fix

A place in the queue starts it afresh too, in all three cores, since only an accepted credential gets one.

## Cost

None. Each expiry still costs the client its place.

## Test

The scene "a JWT may expire in the queue any number of times" in `clients/vectors.json`. It fails with the TypeScript client of `5362233a`. The finder's script holds.
