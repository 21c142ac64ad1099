# checks-12: Some early fixes have no test of their own

**Status:** fixed

## How it showed

Ten bugs in [the list](../bugs.md) named no test, or only a benchmark or a script.

## Cause

They were found by reading or under full load, and were fixed without a test. Some got one later, which the list did not name.

## Fix

All ten have tests, which are named below.

The last to get one was a frame that needed several far zones, and could lose one mirror while it waited for the next. Two attempts at that test passed when the gateway no longer kept the mirrors that a stream had asked for.
That is because two things now keep such a mirror, and either is enough: the connection keeps all that it has asked for, and a frame asks again for the shards that have joined it, which was the first fix.

## Test

No test can show that a test is missing. These four were seen to fail when their fixes were taken out:

- `a_frame_that_needs_far_zones_one_after_another_keeps_the_first_while_it_waits_for_the_second` (with both of those taken out, as they were when the bug was found)
- `a_stream_that_is_behind_does_not_read_the_changes_outside_its_area` (91 ms of counted work without the index of changes, and 1.6 ms with it)
- `the_mirrors_that_have_come_outlast_the_wait_for_one_that_is_behind`
- `a_client_that_is_catching_up_is_sent_more_as_soon_as_its_socket_has_room`

These were not run against the code from before their fixes:

- `a_crowds_pictures_of_some_zones_do_not_hold_up_one_of_another`, for the node that fed only its lowest shards. That was part of the bug of the dropped mirrors.
- `those_whose_own_gateway_has_failed_go_to_its_nearest_neighbour_that_has_not`
- `the_calls_behind_a_declined_one_are_not_sent_again_with_each_of_its_attempts`
- `idle_gateways_do_not_all_turn_to_the_same_node`
- `the_digest_of_queries_takes_the_key_to_compute`
- `a_gateway_whose_pongs_are_late_is_not_cut_off_while_other_messages_come`
- `a_request_that_cannot_be_sent_has_one_pause_however_long_it_waits`

## Cost

None.
