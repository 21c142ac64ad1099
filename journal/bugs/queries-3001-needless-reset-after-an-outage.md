# queries-3001: A client gets a snapshot that it should not need, after an outage longer than the retention

**Status:** open

One of 50,000 simulator seeds broke S6: 410101538 at `4175695d`. The retention was 2 s, and the zones had no writers from 7.6 s to 13.0 s.
A client was reset as `expired` when its player then crossed a border, though the checker holds that all it lacked was within the retention. The checker found no wrong row.
We have not traced whether the gateway or the checker is wrong.

`a_crossing_after_a_long_outage_needs_no_snapshot` in `testing/sim/tests/seeds.rs` runs that seed. It has taken another course since zones close their time, and passes, which does not show the bug to be fixed.
