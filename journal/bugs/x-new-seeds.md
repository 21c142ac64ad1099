## Cause

**C8.** In seed 96400177 the directory and the player's zone had stopped. A call lacked its role, so it waited for the nodes' word on a newer game, and the next waited behind it.
The connection then expired at that gateway, which refuses the calls that are under way before it hands a client back. It overlooked those two, which it had not yet taken up.
The edge gave them to the next gateway, where they waited another 1.5 s for `onAdmit`. Their client gave them up as unknown after 2 s. No answer was wrong.

**L1.** The tick had not stopped. Two writers' clocks differed by 3.9 s, and a wolf kept crossing between their zones. Its first run in the zone that was ahead stood for 4 s, so on its return it had no turn for 4 s.
T4 requires that, or those periods would count twice. The simulator counts runs, and expects a fixed number within 28 s.

**ST1.** That seed no longer fails, and has not been traced.

## Fix

An expiring connection now refuses the waiting calls too. Seeds 96400177 and 96420194 failed just before that change, and pass with it. The other two had stopped failing earlier.

T4 now states the wait. The simulator requires as many runs as before, and adds to its 28 s the longest time for which T4 has kept one row from its turns since the faults ended. With clocks that agree, that is nothing.
Seed 7700072 of `--focus migrations` later broke L1 in the same way, on `e57793ce`: a pilgrim's 30 steps kept crossing between clocks that were 2.6 s apart. That game now has the same rule, and the seed passes with no other change.

## Test

`so_are_those_that_wait_to_hear_of_a_newer_game`, in `crates/gateway/tests/gateway/presence.rs`, fails without the fix.
`a_row_that_has_visited_a_zone_whose_clock_is_ahead_skips_the_periods_that_its_run_there_stood_for`, in `crates/shard/tests/shard/ticks.rs`, requires the wait.
