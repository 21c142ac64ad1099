# clients-1 = backup-7: Arguments changed their names in another world

**Status:** fixed

## How it showed

After a wipe or a restore, `pay({ gold: 1, gems: 50 })` took 50 gold, and a subscription swapped its `min` and `max`.

## Cause

Arguments are packed by id, and ids belong to one history. Clients sent them before the `Welcome` and never packed them again, and gateways took them although `Hello.known` named another history.

## Fix

A gateway refuses arguments on a connection whose `Hello` names another history, until the client sends a `Ping`. Clients of earlier releases send their first after 10 s, long after all that they had packed. The edge ends such requests too, so that a move cannot carry them to a gateway that takes the client for up to date. For a JSON client, whose arguments come by name, only the token's subscriptions fail.

The three clients give their arguments, fields and variants the new ids of their names, end what has lost a name, and connect again.

A client of an earlier release is not protected if its connection breaks between that `Welcome` and the refusals, because its next `Hello` names the new history.

## Test

`arguments_of_another_history_are_refused_until_the_client_pings` (gateway), `a_move_does_not_carry_arguments_that_were_packed_for_another_history` (edge), and the scene "arguments keep their names in another history, or fail" in `clients/vectors.json`.

## Cost

Meeting another world costs a client one more connection. JSON clients and older libraries must then make their subscriptions with arguments again, and older libraries' calls with arguments are refused for up to 10 s.
