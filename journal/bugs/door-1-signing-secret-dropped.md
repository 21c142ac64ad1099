# door-1: A running gateway drops the secret that has signed every guest, if any other stays in the list

**Status:** fixed

## How it showed

An independent tester of access (a model) changed `signing-secret` from `[OLD, NEW]` to `[NEW]`, and from `[NEW, OLD]` to `[OLD]`. The gateway took both files, its guests got `Unauthorized`, and a restart was not refused either. Two gateways that started with different secrets before the first guest overwrote each other's record.

## Cause

A change needed only some secret in common with the last list. A gateway that had once accepted the record replaced it whatever it named later.

## Fix

A change must keep the secret that signs and the one on record. The first record is made by a claim, which only one gateway wins, and only a gateway that has the recorded secret replaces it ([the design](../signing-record.md)).

## Test

`a_change_of_secrets_must_keep_the_one_that_signs_and_the_one_on_record` in `crates/server/src/gateway/sign_in/mod.rs`, and two tests in `crates/gateway/tests/gateway/signing_record.rs`.

## Cost

A rotation is undone by rotating back, and no longer in one step.
