# clients-1 = backup-7: Arguments changed their names in another world

**Status:** fixed

## How it showed

After a wipe or a restore, `pay({ gold: 1, gems: 50 })` took 50 gold, and a subscription swapped its `min` and `max`.

## Cause

Arguments are packed by id, and ids belong to one history. Clients sent them before the `Welcome` and never packed them again, and gateways took them although `Hello.known` named another history.

## Fix

A connection whose `Hello` names another history refuses packed arguments for its whole life, and servers no longer admit the libraries that could not pack their arguments again.
[The protocol's versions](../protocol-versions.md#version-3) has the reasons. The mark and the rule for pings, which the next section describes, are deleted.

## The earlier fix, and what it left

A gateway refuses arguments on a connection whose `Hello` names another history, until the client sends a `Ping`. Clients of earlier releases send their first after 10 s, long after all that they had packed. The edge ends such requests too, so that a move cannot carry them to a gateway that takes the client for up to date. For a JSON client, whose arguments come by name, only the token's subscriptions fail.

The three clients give their arguments, fields and variants the new ids of their names, end what has lost a name, and connect again.

An older library's connection may break between that `Welcome` and the refusals, and its next `Hello` then names the new history. So the edge adds 2^48 to every game version that it tells such a client,
which every library repeats in its next `Hello`. Servers treat that mark like another history, and the edge takes it back with a `Game` after the `Ping`. This release's libraries take it off themselves.

An older library whose process was paused for 10 s between its `Hello` and its reading of that `Welcome` could still ping first, and then send arguments with the old ids.
So if a binary client's `Hello` named another history, its `Ping` now closes the connection. Only a `Hello` with the mark shows that the client has read the `Welcome`, and so packs nothing more with the old ids.
Closing directly after the `Welcome` was tried first. That also sent this release's libraries away, which the simulator reported as a breach of L4.
A library sends all its waiting calls and subscriptions as soon as a connection opens, so on that next connection they come before any `Ping`, however it is paused.

What is left: a library holds a call back while 1,024 earlier ones to its row await an answer. If it still has such a call on the second connection, and is paused there for 10 s, the `Ping` can come before that call. Upgrading the library closes this gap.

No server can close it without refusing right calls. Take a client that is paused, pings, reads the refusals and sends a call that it had held back, and another that reads the refusals, pings, and makes a new call
whose new ids give the same bytes. A call's number and birth do not tell them apart, since the birth is set when it is first sent. Both send the same bytes at the same times, so a server either runs the wrong call or refuses the right one.

## Test

`a_call_that_was_held_back_until_after_a_ping_is_refused_in_another_history` and `a_move_does_not_carry_arguments_that_were_packed_for_another_history` (edge), `arguments_of_another_history_are_refused_also_after_a_ping` (gateway),
`a_client_of_a_retired_subprotocol_is_told_to_upgrade` (cluster), and the scene "arguments keep their names in another history, or fail" in `clients/vectors.json`.

## Cost

Meeting another world costs a binary client one more connection. A JSON client must make its subscriptions with arguments again. Every binary client needs this release's library.

## Review of the earlier fix

An independent review found and fixed four more bugs: clients-250 to clients-253. It took the renumbering of calls, and then of subscriptions, out of the Rust and C# clients, and the scene failed each time.
It found the two changed tests as strict as before, since the old ones expected the connection that carried the wrong ids to go on.

Another ran the TypeScript libraries of releases 0.1 and 0.2, through an edge and straight to a gateway, and cut their connections twice right after the other history's `Welcome`. It published a game, and behind the edge killed a gateway, while the mark stood.
The old call never ran, the old subscription failed, and calls were served after the first `Ping`, also on a new connection. This release's library ran the call with the right names. The older C# and Rust libraries were only read.

An independent tester attacked the last change on real processes, with the TypeScript libraries of releases 0.1 and 0.2, and the fix held.
It found that three tests of the edge had come to start only from a marked `Hello`. They now start from an unmarked one too.
