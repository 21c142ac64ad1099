# clients-725: A guest who was refused while guests were off came back as a new guest

**Status:** fixed

## How it showed

An independent tester of the client libraries found it on real processes. A C# game started while the gateways had `--guests off`. After guests were turned on again, `GoOnline` made a new guest, whose credential was offered first from then on (E5).
The tester found by reading that a TypeScript or C# guest is lost in the same way if one gateway still has guests off, and the next has them on.

## Cause

A gateway gave the same code, `Unauthorized`, for "guests are not allowed" and for "this credential is of another world". At that code a client tries its next stored credential, and at last asks for a new guest. The C# client also did not begin again with the stored ones.

## Fix

With guests off, a gateway refuses a guest's credential as `Forbidden`, at which every client stops and keeps its credential. That also protects the libraries of release 0.2. Until it has been welcomed, the C# client's `GoOnline` begins again with the first stored credential.
Version 1 of the protocol has no such code, so its clients are still told `Unauthorized`.

## Test

`a_guest_is_not_told_that_it_is_of_another_world_while_guests_are_off` (sign-in) and "a guest who was refused offers the stored credentials again" (C#) failed before the fix. `a_guest_of_version_1_is_refused_with_a_code_that_it_knows` (edge) covers version 1.
`a_guest_is_the_same_on_every_gateway_that_takes_guests_and_cannot_become_another` expected the old code, and now expects the new one.

## Cost

The code of that refusal has changed. A guest whom an edge moves to a gateway with guests off stops at once, where it used to connect once more first.
