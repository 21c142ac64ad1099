# access-1021: Dozens of players get others' short lines refused in Driftmere

**Status:** partly fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [access-500](access-500-a-few-guests-fill-a-place-with-chat.md). Sixty guests each kept 64 lines of one byte, and said five more a second.
About 28% of an honest player's lines were refused, and a third of its moves waited behind them for over 1 s.

## Cause

That fix had each line beyond a player's 4 KiB read all the zone's chat. With 3,800 lines that is a slow run, and dozens of callers who made it got `say` throttled for everybody in the zone.

## Fix

A guest may have no more than its 4 KiB, so its lines never read those of others.

What is left: dozens of players who have signed in can still do this. A running total would need a new table, which every line of the benchmarks would write.
An index of the long lines would need a new column, which the checkers would have to foresee. Neither was built.

## Test

In `crates/script/tests/logic/driftmere.rs`, `no_line_of_a_guest_reads_all_the_chat` fails without the fix. `no_line_of_a_signed_in_player_reads_all_the_chat` is expected to fail.

## Cost

A guest can no longer have up to 1 MiB of chat in a quiet zone.

## Review

An independent tester reran the first case, which holds.
