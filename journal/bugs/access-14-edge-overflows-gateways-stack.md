# access-14: One message from an edge killed a gateway

**Status:** fixed

## How it showed

With only the edge secret, a message of 1 MB that held a type nested a million deep overflowed the stack of each gateway that it was sent to.

## Cause

A gateway decoded any message, of up to 2 GiB, before it asked whether an edge may send it. `Type`, `Scope` and `Operand` were decoded by recursion with no bound.

## Fix

A link from an edge decodes only `EdgeMessage`, in frames of at most 64 MiB, and is closed for anything else. The three recursive types nest at most 512 deep wherever they are decoded (`codec::nested`).

## Test

`from_an_edge_only_its_own_messages_are_decoded_and_only_in_small_frames` in `net`, and `a_type_scope_or_operand_that_nests_without_end_is_malformed` in `model`.

## Cost

None.

## Review

An independent review sent a gateway 7,400 packets of random and damaged records with only the edge secret. It neither crashed nor grew, and an honest player's calls all committed.
A gateway does not enforce an edge's window, however: a flood of large packets took it from 32 to 625 MB in 8 s. That is left as it is. An edge that was taken over can also open any number of channels and clients,
and `docs/operating/secure.md` says that it can disturb the clients of other edges.

The script that first showed the bug had stopped running, because it named version 8 of the handshake. With only that number changed, it finds the bug fixed. With the old number it still shows the bug on `501c02f`.
