# marks-2: Half of the machines clear a step that the others have stored

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** WRONG. **Takes:** more.

**Promise:** guarantees, Clocks: "Restarts, empty disks and new nodes do not end that wait", and C9. The listed limit is *most* machines starting ahead. Here it is one of two, or two of four (`--four`). A timer of ten hours fires at once.

**Cause:** `may_start_afresh` takes `Quorum::Half` after one second if the folder has any stored time. The node becomes `Steady`, and then vouches for the nodes that return with `CLOCK_STEPPED`.

**Last release:** yes (disks-3 is not wholly fixed).

## Test

`testing/known-bugs/marks/2_half_of_the_machines_clear_a_stored_step.py` is expected to fail.
