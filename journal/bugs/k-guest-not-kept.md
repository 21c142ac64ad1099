# k-guest-not-kept: In Node and Rust a guest is kept nowhere by default

**Status:** fixed

**Class:** lost data

Found by a model that listed the known bugs from the documents.

## How it showed

A program that connected without a credential or a storage played as a new guest, whose character was lost when it ended.

## Cause

These libraries took silence for "keep nothing", since most of their users write bots and tests.

## Fix

For a world on another machine, `connect` now refuses until the program has said what it wants: a `storage` or `storage: null` in Node, and `Builder::credential` in Rust, which may be empty.

With gateways on loopback, each client is still a new guest, since tests and tutorials written for 0.5 make many that way. Both libraries add its credential to one file, which only the user can read, so the character can be played again.

| Option on loopback | Why it lost |
|---|---|
| Refuse, as elsewhere | It breaks every test and tutorial of 0.5 |
| A default storage, as in C# | All of a test's clients would be one guest |
| A program's first, second and later clients are the same guests at each run | A script that is run twice for two players would get one |

## Cost

A bot that makes guests in a remote world needs one more option. On loopback the file grows by about 130 bytes for each guest, and nothing shortens it.
If it cannot be written, the client says so and plays on, since tests must run without a home folder. Node before 20.16 cannot reach its modules without an import, which would break bundlers, and so gets that warning too.

## Test

The last test of `clients/typescript/test/first-welcome.test.ts`, and `a_new_guest_of_another_machines_world_must_be_asked_for` in `crates/client/src/client/tests.rs`. Both failed without the fix.
"in Node, a guest that was made unasked can be played again" in `travels.test.ts`, and `a_guest_that_was_made_unasked_can_be_played_again` in the cluster tests' `front_door/sign_in.rs`, which were not run without the fix. They replace a test that was expected to fail, and that demanded the first option.
