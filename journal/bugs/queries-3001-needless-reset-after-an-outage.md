# queries-3001: A client gets a snapshot that it should not need, after an outage longer than the retention

**Status:** open

## How it showed

One of 50,000 simulator seeds broke S6: 410101538, at `ff2859ff`. The retention was 2 s, and the client's zone had no writer from 7.6 s to 13.0 s. The client was reset as `expired` when its player then crossed a border.

## Cause

The trace shows that the crossing was stamped at 7.5995 s, and committed only at 13.05 s. The zone that it led to had committed two transactions stamped 7.6019 s, which gateways had by 7.67 s, so they were beyond the retention.
A query reads a zone from the stamp at which it reaches it, so the reset follows the rule in `docs/guarantees.md`. We have not traced why the checker, which has that rule, did not accept it.

## Fix

None. Those transactions may hold changes that S2 owes the client, and only a zone that kept its log for as long as any other is stopped could tell.

## Test

`a_crossing_that_commits_after_a_long_outage_needs_no_snapshot` in the gateway's `cuts` has that history, and is expected to fail. The seed takes another course since zones close their time.

## Cost

None.
