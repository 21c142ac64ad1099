# clients-1 = backup-7: Arguments changed their names in another world

**Status:** partly fixed. It is open for a paused client with the library of release 0.1 or 0.2 and over 1,024 unanswered calls to one row.

## How it showed

After a wipe or a restore, `pay({ gold: 1, gems: 50 })` took 50 gold, and a subscription swapped its `min` and `max`.

## Cause

Arguments are packed by id, and ids belong to one history. Clients sent them before the `Welcome` and never packed them again, and gateways took them although `Hello.known` named another history.

## Fix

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

`arguments_of_another_history_are_refused_until_the_client_pings` (gateway), `a_move_does_not_carry_arguments_that_were_packed_for_another_history` (edge), and the scene "arguments keep their names in another history, or fail" in `clients/vectors.json`.

`an_older_library_that_loses_its_connection_after_another_historys_welcome_is_still_refused` (edge) and `a_hello_that_repeats_the_mark_of_another_history_is_treated_alike` (gateway) cover the mark.
`an_older_library_that_pings_before_it_reads_another_historys_welcome_is_still_refused` (edge) covers the pause. The edge's three tests of refusals now begin with a marked `Hello`, since only there does a `Ping` end the refusals.
`an_older_library_that_pings_before_it_sends_a_call_which_it_has_held_back_is_still_refused` shows what is left, and is expected to fail.

## Cost

Meeting another world costs a client one more connection. JSON clients and older libraries must then make their subscriptions with arguments again, and older libraries' calls with arguments are refused for up to 20 s, and for 10 s more whenever their connection breaks before then. The mark is an addition to the client protocol.

## Review

An independent review found and fixed four more bugs: clients-250 to clients-253. It took the renumbering of calls, and then of subscriptions, out of the Rust and C# clients, and the scene failed each time.
It found the two changed tests as strict as before, since the old ones expected the connection that carried the wrong ids to go on.

Another ran the TypeScript libraries of releases 0.1 and 0.2, through an edge and straight to a gateway, and cut their connections twice right after the other history's `Welcome`. It published a game, and behind the edge killed a gateway, while the mark stood.
The old call never ran, the old subscription failed, and calls were served after the first `Ping`, also on a new connection. This release's library ran the call with the right names. The older C# and Rust libraries were only read.

An independent tester attacked the last change on real processes, with the TypeScript libraries of releases 0.1 and 0.2, and the fix held.
It found that three tests of the edge had come to start only from a marked `Hello`. They now start from an unmarked one too.
