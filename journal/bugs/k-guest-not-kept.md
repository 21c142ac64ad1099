# k-guest-not-kept: In Node and Rust a guest is kept nowhere by default

**Status:** partly fixed

**Class:** lost data

Found by a model that listed the known bugs from the documents.

## How it showed

A program that connected without a credential or a storage played as a new guest, whose character was lost when it ended.

## Cause

These libraries took silence for "keep nothing", since most of their users write bots and tests.

## Fix

For a world on another machine, `connect` now refuses until the program has said what it wants: a `storage` or `storage: null` in Node, and `Builder::credential` in Rust, which may be empty.

With gateways on loopback, a guest is still made and not kept. Tests and tutorials written for 0.5 make many guests that way, and a refusal there would break them all. A default file would make them all one guest, and write secrets to disk unasked.

## Cost

A bot that makes guests in a remote world needs one more option.

## Test

The last test of `clients/typescript/test/first-welcome.test.ts`, and `a_new_guest_of_another_machines_world_must_be_asked_for` in `crates/client/src/client/tests.rs`. Both failed without the fix. `a_new_guest_of_this_machines_world_must_be_asked_for` there is expected to fail.
