# clients-1 = backup-7: Arguments changed their names in another world

**Status:** partly fixed. It is open for the client libraries of releases 0.1 and 0.2.

## How it showed

After a wipe or a restore, `pay({ gold: 1, gems: 50 })` took 50 gold, and a subscription swapped its `min` and `max`.

## Cause

Arguments are packed by id, and ids belong to one history. Clients sent them before the `Welcome` and never packed them again, and gateways took them although `Hello.known` named another history.

## Fix

A gateway refuses arguments on a connection whose `Hello` names another history, until the client sends a `Ping`. Clients of earlier releases send their first after 10 s, long after all that they had packed. The edge ends such requests too, so that a move cannot carry them to a gateway that takes the client for up to date. For a JSON client, whose arguments come by name, only the token's subscriptions fail.

The three clients give their arguments, fields and variants the new ids of their names, end what has lost a name, and connect again.

A client of an earlier release is not protected if its connection breaks between that `Welcome` and the refusals, because its next `Hello` names the new history.
By reading, nor is one whose process is paused for 10 s between its `Hello` and that `Welcome`: it may ping first, and then send the calls that it had held back. Upgrading the library closes both gaps.

A further fix has been designed, but not tried. The edge could set a high bit in the `game_version` of that `Welcome`, which every library repeats in its next `Hello`, and clear it with a `Game` after the `Ping`.
That closes only the first gap. Closing both means refusing an older library's arguments until its program is started again.

## Test

`arguments_of_another_history_are_refused_until_the_client_pings` (gateway), `a_move_does_not_carry_arguments_that_were_packed_for_another_history` (edge), and the scene "arguments keep their names in another history, or fail" in `clients/vectors.json`.

`an_older_library_that_loses_its_connection_after_another_historys_welcome_is_still_refused` (edge) shows the first gap, and is expected to fail.

## Cost

Meeting another world costs a client one more connection. JSON clients and older libraries must then make their subscriptions with arguments again, and older libraries' calls with arguments are refused for up to 10 s.

## Review

An independent review found and fixed four more bugs: clients-250 to clients-253. It took the renumbering of calls, and then of subscriptions, out of the Rust and C# clients, and the scene failed each time.
It found the two changed tests as strict as before, since the old ones expected the connection that carried the wrong ids to go on.
