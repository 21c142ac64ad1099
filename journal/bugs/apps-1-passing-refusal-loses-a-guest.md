# apps-1: The runbook for a leaked signing secret loses the guests who come while it is followed

**Status:** fixed

## How it showed

An independent tester of the clients (a model) made a guest at a gateway that had the new secret, and reloaded at one that did not have it yet. The player silently became a new guest, and stayed that one after the runbook had ended.

## Cause

A gateway said `Unauthorized` on the strength of a record that it had read at its start. The libraries then stored the new guest before the old, which was never offered again.

## Fix

A gateway reads the record after a credential has come that it cannot verify, and hands the client to another gateway if it lacks the recorded secret ([the design](../signing-record.md)). The TypeScript and C# clients store a new guest last, so any refusal that passes brings the old guest back. The runbook has the missing step.

## Test

`a_gateway_that_a_rotation_has_left_behind_calls_no_credential_another_worlds` in `crates/gateway/tests/gateway/signing_record.rs`, "a new guest does not displace one whose refusal may pass" in `clients/typescript/test/client.test.ts`, and `PlayFullStorage` in `clients/csharp/Tests~/Renewals.cs`.

## Cost

Another world's credential is refused up to 50 ms and one commit later. A storage offers its older worlds' credentials first at every start. A guest who was made during a refusal stays stored, but is not played once the older one is accepted again.
