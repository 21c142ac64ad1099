# leads-16: A drain counts a dead machine as live

**Status:** open

## How it showed

An independent tester who followed up other testers' leads (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

PROMISE, with one dead node, in 3 runs of 3. "A drain is refused if too few live machines would be left" (`docs/operating/grow-and-shrink.md`). With one of four `SILENT` for 8 s it is accepted, and had not ended after 45 s.
`crates/directory/src/planner.rs` gives `lack_of_machines` only `Health::Lost`. Count silent nodes too, and let a drain that cannot end say why.

## Test

`testing/known-bugs/leads/16_drain_counts_a_dead_machine.py` is expected to fail.
