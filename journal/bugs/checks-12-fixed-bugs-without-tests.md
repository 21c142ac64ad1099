# checks-12: Some early fixes have no test of their own

**Status:** partly fixed

## How it showed

Ten bugs in [the list](../bugs.md) named no test, or only a benchmark or a script.

## Cause

They were found by reading or under full load, and were fixed without a test.

## Fix

Five of them have tests, which are named below. Those tests were not run against the code from before their fixes. These five still have none:

- A frame that needed several far zones could lose one mirror while it waited for the next.
- Each stream scanned every change of its zones, so a gateway never caught up in a crowd.
- A waiting stream's mirrors were dropped and fetched again, and a node fed only its lowest shards.
- A failed gateway's clients stayed where they landed, and every gateway asked the same nodes for pictures.
- A client that was catching up waited for the sweep each time that its socket drained.

## Test

No test can show that a test is missing. These are the five:

- `the_calls_behind_a_declined_one_are_not_sent_again_with_each_of_its_attempts`
- `idle_gateways_do_not_all_turn_to_the_same_node`
- `the_digest_of_queries_takes_the_key_to_compute`
- `a_gateway_whose_pongs_are_late_is_not_cut_off_while_other_messages_come`
- `a_request_that_cannot_be_sent_has_one_pause_however_long_it_waits`

## Cost

None.
