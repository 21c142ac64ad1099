# checks-830: Some checks that were changed along with fixes excused more than those fixes needed

**Status:** fixed

## How it showed

An independent reviewer compared the checker and the simulator with those of release 0.2.0 (501c02f), and forged records for the places that seemed looser.

## Cause

Each check was changed by the author of a fix, far enough to let the new behaviour pass. Nothing showed how much else it then let pass.

## Fix

| Check | Verdict | Why, or what was changed |
|---|---|---|
| C9: a logged `Rewind` put a repeating timer back to its first time | Needed by [hooks-180](hooks-180-repeating-timer-repeats-a-time.md), and narrowed | It goes back only to its first time after the clock of that transaction. A `Rewind` without a clock that has gone back excuses nothing |
| C9: `Condemn` cancels a row's timers | As strict | It is the deletion of that row. A timer that fires after it breaks C9 |
| T1: the order of rows may begin again in a period | Needed, since a run now belongs to the period in which it is made, and narrowed | The second pass must stay below the row of the period's first run. Before, any one step backwards passed |
| T1: the period that a run claims was no longer compared with others | Loosened, and tightened | It must be the period in which the run was made |
| T3: a tie between two starting pictures gave up the whole search | Loosened, and tightened | It gives up only if one of the tied versions would be found. Which is the newer then decides the result, and the record does not say |
| L3: the shards that a stream passed during its wait | Needed by [checks-6](checks-6-l3-saw-only-a-frames-ends.md), and narrowed | A shard that the queries came to only when the frame was overdue is no excuse |
| L3: the shared shard's outage excuses a cut, or a later version | Needed, and as narrow as the exception in L3 | The stream must have the shared shard, and the version must have been used before the frame was overdue |
| L3: a version whose time of use is unknown is an excuse | As strict | Only a starting picture has no time, and it is older than every wait in the record |
| S6: a client that is ahead of a column may be reset | Needed by [queries-441](queries-441-forced-frame-skips-a-members-last-changes.md), and narrowed | It must also lack a change of what the column named. The audit's two checks of S6 do not yet ask for that |
| B2: 2,002 ms in place of 1,002 ms | Needed, since a moment takes two surveys | It is only the outer bound. The cut must also have all that was committed before its first survey began, and before the previous moment, which is what B2 promises |
| A node lost what a restore had staged in a quarter of the runs, and no longer in half | Loosened, and tightened | It loses it in half of the runs again. In another quarter it restarts and keeps it |
| The shared shard's feeds are released when it has a majority again | As strict | The hold stands for a stopped shard ([checks-9](checks-9-simulator-silenced-a-running-shard.md)). Runs that are not timed still hold back the feeds of running shards |
| L4: a shard that a twin leads is out of reach | Needed by [checks-7](checks-7-l4-missed-a-twin.md), and narrowed | A twin that only believes that it leads, while a node leads in a later term, is no excuse |
| L4: obituaries are passed over in the search for a player's shards | As strict | Only a row's home logs one, and the home always counts |
| The test of [hooks-430](hooks-430-unadmitted-calls-are-not-refused.md) waits for 1.8 s, and no longer for 1.5 s | Needed by [hooks-570](hooks-570-edge-gives-up-after-one-slow-gateway.md) | The edge refuses after 1.75 s. The test allows 50 ms more, which is within the two seconds of C8, and also checks a held call |

The simulator also had no passing fault that lasted for over 30 s. In `--focus long-outage` one lasts for 620 s, which is longer than a row remembers a session.
It is a crash of one machine, two or all, a pause, a full disk, a partition, lost mail, or the absence of every client.

## Test

These failed with the looser checks. All but the last are in `crates/sim/tests/checks.rs`.

- `c9_lets_a_repeating_timer_go_back_only_as_far_as_the_clock_has`
- `t1_lets_the_order_of_rows_begin_again_only_after_the_late_end_of_an_earlier_pass`
- `t1_is_broken_by_two_runs_that_claim_one_period`
- `t3_judges_a_search_although_a_row_outside_its_circle_is_in_two_starting_pictures`
- `l3_does_not_excuse_a_frame_by_a_stopped_zone_that_its_column_named_only_after_it_was_overdue`
- `s6_allows_a_reset_of_a_client_that_is_ahead_of_a_column_only_if_it_would_miss_a_change`
- `a_twin_that_wakes_after_its_groups_have_chosen_other_leaders_excuses_nothing`

`c9_is_broken_by_a_timer_that_fires_for_a_condemned_row` shows that verdict, and [checks-266](checks-266-checker-misses-lapsed-keys.md) now has tests with forged frames.
`outages_that_outlast_every_timeout_end_by_themselves` runs 16 long outages. The share of restores that lose their staged data has no test.

## Cost

The long outages add about a minute of processor time to the simulator's tests. The checker now rejects the log of an earlier release in which a tick's pass went on into a later period.
