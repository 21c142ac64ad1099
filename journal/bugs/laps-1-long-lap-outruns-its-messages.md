# laps-1: A row whose lap takes over a second still outruns its messages

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** HANG, minor. **Takes:** plain use, with a row that goes round dozens of zones without a rest.
- **Promise:** C7, and the new sentence of `limits.md`: such a row "stays in a zone until they have caught up".
- **Seen:** with 40 zones and syncs of 50 ms, ten messages took 30 s and 32 s in two runs. In a third, none had come after 60 s. With three zones they come at once.
- **Cause:** `LAP_MAX` (`writer/stays.rs`, `note_miss`). `journal/stays.md` names this cost, but calls-1001 is marked fixed, and neither Known issues nor `limits.md` has it.
- **ce8433c9:** not run there. It has no stays, and 8b28c4a7, which has none either, shows it. It is the rest of calls-1001.

## Cause

One constant of a second bounded three things: how long a zone remembered a follower, how far behind that could be, and so how long a stay lasted. Only the last needs a bound.
With commits of over half a second there was a second cause. The timer that moves the row was then overdue at each arrival, so it counted as a follower and was exempt from the stay.

## Fix

A zone remembers a follower for an hour, however far behind it is. A stay goes by the follower's lag, and still lasts a second at most. When the zone's 16,384 places are taken, it forgets every other follower, where it took no new ones.
A follower is exempt from a stay only once it has been lapped. An overdue timer keeps the turns that it takes with messages.

## Test

`messages_and_gifts_catch_a_row_whose_lap_is_long`, in `crates/shard/tests/shard/pursuit.rs`.

## Cost

A message takes about three laps to catch such a row. A busy zone's writer keeps about 2 MB for followers. A row with a timer that waits can stay for 120 ms when it enters a zone for the third time.
