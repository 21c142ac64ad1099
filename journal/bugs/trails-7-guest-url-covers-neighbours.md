# trails-7: A `guest-url` with a path covers its neighbours on that host

**Status:** fixed

**Class:** security hole

Found by an independent tester who followed earlier testers' leads (a model).

## How it showed

A server at `HOST/theirs` redirected a guest to `HOST/ours/../theirs/relay`, and got its credential.

## Cause

The gateway accepted any URL that began with a listed one, in any case, while the client resolved the dots before it dialled.

## Fix

Only a listed URL itself counts, apart from a query, a last slash, a default port and the case of the scheme and the host. A client also names the URL by which it has come, and not a redirect's.

## Cost

An operator whose clients use a path beneath a listed URL must list that path, as the manual has always said.

## Test

`a_world_that_knows_its_urls_proves_itself_only_at_those` in `crates/server/src/gateway/sign_in/guests.rs`, whose case `wss://Play.example/eu?x` used to be accepted, and three rows of `clients/typescript/test/travels.test.ts`. That failed with the client and the servers of `5362233a`. The finder's script holds.
