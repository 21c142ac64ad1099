# access-1021: Dozens of players get others' short lines refused in Driftmere

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [access-500](access-500-a-few-guests-fill-a-place-with-chat.md). Sixty guests each kept 64 lines of one byte, and said five more a second.
About 28% of an honest player's lines were refused, and a third of its moves waited behind them for over 1 s.

## Cause

That fix had each line beyond a player's 4 KiB read all the zone's chat. With 3,800 lines that is a slow run, and dozens of callers who made it got `say` throttled for everybody in the zone.

## Fix

Nobody may have more than 4 KiB in a zone, so no line reads those of others. At first only guests had this rule.

## Test

In `crates/script/tests/logic/driftmere.rs`, `no_line_of_a_guest_reads_all_the_chat` and `no_line_of_a_signed_in_player_reads_all_the_chat` fail without the fix.

## Cost

A player can no longer have up to 1 MiB of chat in a quiet zone.

## Review

An independent tester reran the first case, which holds.
