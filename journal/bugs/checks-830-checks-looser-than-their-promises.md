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
| S6: a client that is ahead of a column may be reset | Needed by [queries-441](queries-441-forced-frame-skips-a-members-last-changes.md), and narrowed | It must also lack a change of what the column named. The audit's record check and fuzzer now ask for that too |
| B2: 2,002 ms in place of 1,002 ms | Needed, since a moment takes two surveys | It is only the outer bound. The cut must also have all that was committed before its first survey began, and before the previous moment, which is what B2 promises |
| A node lost what a restore had staged in a quarter of the runs, and no longer in half | Loosened, and tightened | It loses it in half of the runs again. In another quarter it restarts and keeps it |
| The shared shard's feeds are released when it has a majority again | As strict | The hold stands for a stopped shard ([checks-9](checks-9-simulator-silenced-a-running-shard.md)). Runs that are not timed still hold back the feeds of running shards |
| L4: a shard that a twin leads is out of reach | Needed by [checks-7](checks-7-l4-missed-a-twin.md), and narrowed | A twin that only believes that it leads, while a node leads in a later term, is no excuse |
| L4: obituaries are passed over in the search for a player's shards | As strict | Only a row's home logs one, and the home always counts |
| The test of [hooks-430](hooks-430-unadmitted-calls-are-not-refused.md) waits for 1.8 s, and no longer for 1.5 s | Needed by [hooks-570](hooks-570-edge-gives-up-after-one-slow-gateway.md) | The edge refuses after 1.75 s. The test allows 50 ms more, which is within the two seconds of C8, and also checks a held call |

The simulator also had no passing fault that lasted for over 30 s. In `--focus long-outage` one lasts for 620 s, which is longer than a row remembers a session.
It is a crash of one machine, two or all, a pause, a full disk, a partition, lost mail, or the absence of every client.

## Test

These failed with the looser checks. All but the last are in `testing/sim/tests/checks.rs`.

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

## Review

A second independent reviewer, who wrote none of these changes, read each file of the checker and the simulator that has lost lines since 501c02f, as it was at 02d093a. The verdicts come from reading, and no record was forged for them.

| File | As strict as before? | Which fix needs the excuse, and is it as narrow as it can be? |
|---|---|---|
| `answers.rs`, `ledger.rs` | Yes | C8 has the same times, which are now parameters. The ledger changed a comment |
| `access.rs`, `results.rs` | Stricter | They add two checks of A3, one of C4, and the versions of shared tables to R2 |
| `borders.rs` | Yes: it compares an exact checksum, over more versions | It now also gives up if two starting pictures tie and only one has the row in the circle, which [promises-4](promises-4-search-finds-an-older-version.md) needs. That is narrow, since the record cannot say which is the newer |
| `exchanges.rs` | Yes | It compares the same fields. It passes over the new ones, the steps of [calls-8](calls-8-snapshot-lacks-exchange.md) and the rows' destinations of [calls-440](calls-440-snapshot-lacks-row-that-request-sent.md) |
| `logs.rs` | Looser in C4 | [logic-131](logic-131-subscribers-see-a-large-owners-steps.md): an owner may move ahead of its rows. That is narrow: only a move, only above the limit, and only with `--focus owners`. `results.rs` checks that no subscriber can tell |
| `post.rs` | Stricter in L1 and for gifts, and looser for a forwarded message | [calls-440](calls-440-snapshot-lacks-row-that-request-sent.md) and [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md): its steps may rise, up to what its shard needs. That is nearly as narrow as it can be. After a gift, or if the step is older than the record, they may rise in any shard |
| `progress.rs` | Stricter for calls, and looser for frames | [queries-4](queries-4-reset-empties-shared-results.md), [checks-482](checks-482-cut-waits-until-an-unsubscription.md) and [queries-260](queries-260-zone-is-ahead-of-the-shared-table.md) need the wait for the shared shard, and [checks-6](checks-6-l3-saw-only-a-frames-ends.md) the shards that a stream passed. Each is as narrow as the words of L3 |
| `streams.rs` | Stricter for a cut that leaves out a shared table, and looser for the reset `Expired` | [queries-151](queries-151-joining-zone-has-lost-the-past.md) and [queries-441](queries-441-forced-frame-skips-a-members-last-changes.md). Neither excuse was as narrow as it could be, and both have since been narrowed: see below |
| `ticks.rs` | Stricter for each row, and looser in the order of rows | [logic-21](logic-21-late-pass-runs-rows-twice.md). It is narrow: the order may begin again once in a period, under the same interval, and only up to the first row |
| `timers.rs` | Looser after a logged `Rewind` | [hooks-180](hooks-180-repeating-timer-repeats-a-time.md). It is narrow: never to before that transaction's time, and never twice for one time |
| `stream.rs` | Looser for a token of another definition | [checks-8](checks-8-old-token-taken-for-current.md). It is narrow: such a token is not the current one |
| `truth/owed.rs` | Looser for a key that lapsed within a forced frame | [checks-266](checks-266-checker-misses-lapsed-keys.md). It is narrow: `pivots.rs` still requires the changes from before the lapse, and later ones must not be sent |
| `truth/timeline/replay.rs`, `truth/mod.rs` | Looser in what an exchange touches (L3) | [calls-440](calls-440-snapshot-lacks-row-that-request-sent.md) and [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md). It is narrow: only where one of its own steps sent or gave rows |
| `absences.rs` | Stricter | The absence must not be over when the hook runs. Runs with wrong clocks, which it used to skip, need some earlier absence |
| `continuity.rs` | Stricter with `onAdmit`, and looser while a twin leads | [checks-7](checks-7-l4-missed-a-twin.md). It is narrow: only that group, and only until it has another leader ([checks-1241](checks-1241-deposed-twin-counts-as-leader.md)) |
| `restore.rs` | Looser in one bound, 2,002 ms for 1,002 ms, and otherwise stricter | [backup-3](backup-3-moments-after-lost-transactions.md) needs two surveys. It is narrow: the cut must also have all from before the first of them. Any warning now fails, and half of the restores still lose a disk |
| `sim.rs`, `scenario.rs` | Yes | The limit on events and the shares of the kinds of seed are unchanged. Milder settings belong only to new values of `--focus` |
| `auditor.rs` | Yes | A commit may be dated earlier ([checks-270](checks-270-simulator-dates-a-commit-too-late.md)), but never before a node called it committed |
| `cpu.rs`, `network.rs` | Yes, with one milder model | A link is congested once its queue is half full ([checks-920](checks-920-simulated-link-overflows-before-it-is-congested.md)), which is still later than a real one |
| `outages.rs` | Stricter, with one milder fault | It excuses fewer outages. Feeds are held back only while the shared shard has no majority ([checks-9](checks-9-simulator-silenced-a-running-shard.md)) |
| `ticking.rs`, `nodes.rs`, `backup.rs`, `parting.rs`, `operator.rs` | Yes, or stricter | A wrong clock now excuses only the zones whose timers it put ahead |
| `ambush.rs`, `faults.rs`, `game.rs`, `gateways.rs`, `revisions.rs`, `sharing.rs`, `twins.rs`, `bot/mod.rs`, `failed-seeds.txt` | Yes | They add faults and games. No failed seed was removed |
| `tests/seeds.rs` | Five planted bugs are now sought with another `--focus`, and one was replaced | [access-10](access-10-offline-while-playing.md) made that one harmless. Of the five, acknowledging before the sync was measured: it breaks C3 in 20 of the first 1,000 ordinary seeds, though in none of the first 200, and 40 of 100 fail with its new focus |

The two excuses of S6 would have let a needless reset pass, but no wrong result. They were narrowed after this review.

- A client that was ahead of a column was excused if it lacked any change of what the column named. That change must now be earlier than the one by which the column stops naming it, and a joining zone must force the frame past the latter, by the client's floor or by what the frontier needs of it.
- A zone that had lost the past was an excuse if it might join, which always included the home of a followed row. Now a committed change must bring it in, and what it has lost must be later than that change. A followed row's home joins only at the row's deletion. A row that a column comes to name also brings in its home and every zone that it has been in since, because the gateway traces it back through those.

These tests in `testing/sim/tests/checks.rs` failed with the wider excuses:

- `s6_allows_no_reset_for_a_change_that_came_after_its_column_dropped_the_row`
- `s6_allows_no_reset_for_a_change_of_a_row_that_its_column_goes_on_naming`
- `s6_allows_no_reset_of_a_client_that_is_ahead_only_in_a_zone_that_does_not_join`
- `s6_allows_no_reset_for_a_past_that_a_joining_zone_lost_from_before_the_pivot`
- `s6_allows_a_reset_for_the_lost_past_of_a_followed_rows_home_only_if_the_row_is_deleted`

The scene of `s6_allows_a_reset_of_a_client_that_is_ahead_of_a_column_only_if_it_would_miss_a_change` had no joining zone, so it asserted one of the needless excuses. It now has one.
With the narrower excuses, 600 new seeds passed, half of them with `--focus sessions`, `moves`, `owners` or `shared`. None of those forced a frame past a column's change, so only forged records exercise the first excuse.
The check still does not ask that the zone joins in the very next frame, only by a change that had committed before the reset. The two excuses have since been narrowed, and another reviewer confirmed that. One has since been widened for the reset of queries-2471.
