# checks-1900: A server in a test cannot listen on the port that was reserved for it

**Status:** fixed

## How it showed

In one run of the tests, `a_client_cannot_hide_from_a_kick_behind_an_old_connection_number` failed because a server ended with "cannot listen" and "Address already in use". Any test that starts servers could fail in that way. The servers were not at fault.

## Cause

The harness had two flaws, and either gives that error. The failure's log does not tell which it was.

- It tried each port by listening on it for a moment. A process that another test is starting holds a copy of every open socket until its `exec`, so the listener could outlive the trial.
  A small program did the same beside two threads that started processes, on a busy machine. In 41 of 20,000 trials, the port was still in use after its listener had been closed.
- `zonedb dev --port N` puts its second gateway on the next free port. Its tests reserved only `N`, so that gateway could take a port that another test had reserved for a server which was not running just then.

## Fix

The harness tries a port by binding it with `SO_REUSEADDR`, without listening. That fails if something listens there, and a copy of such a socket keeps no server out. With that trial, the same program failed in none of 20,000.
Each reservation now includes the next port. The relay no longer needs its loop that waited for a copy to close.

The benchmark and the Python and TypeScript harnesses also try ports by listening, and were left as they are. They do so before they start their servers, from the thread that starts them.
`./test` runs one suite at a time. Two different suites that are run at once by hand can still choose the same port.

## Test

`a_node_can_listen_on_its_ports_while_a_copy_of_their_probes_is_open` and `the_port_of_the_second_gateway_of_dev_is_given_to_no_other_test`, in `crates/zonedb/tests/cluster/harness/process.rs`.
With a trial that listens, the first failed with the same "Address already in use". Without the second reservation, the other failed.

## Cost

None.

## Review

An independent reviewer read the change, and confirmed that no test's limit, timing or workload has changed.
