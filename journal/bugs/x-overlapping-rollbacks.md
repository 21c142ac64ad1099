# x-overlapping-rollbacks: The simulator's operator forgot a rollback that was noticed during another

**Status:** fixed

## How it showed

Seed 54 of `zonedb-sim --focus demotions` ended with "Node(0) is not ready" on `7a6c9218`.

## Cause

The first node's disk went back at 9.4 s, while the only node that knew better was down. So its machine counted as whole, and the third node's disk was harmed at 18.6 s. At 19.2 s the first node heard of what it had lost, and doubted its replicas.
The other two had restarted, so the shards waited for `zonedb stop-waiting`, as they should. The simulator remembers one harmed machine, so its operator took the doubt for a spurious one and did nothing.

## Fix

It remembers a rollback that a peer shows while another machine is harmed, for as long as that doubt lasts. If the world is still stopped 10 s after the faults, the operator runs the command. A doubt that no peer has shown still fails the run.
That word is false if the second disk has lost a call which only the first also had. Such a seed would now report a loss that is outside the fault model, where it reported a stall before.

## Test

That seed failed just before the change, and passes with it.
