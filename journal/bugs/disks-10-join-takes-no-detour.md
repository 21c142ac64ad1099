# disks-10: A new node cannot join while its link to the directory's writer is cut

**Status:** open

## How it showed

An independent tester of disks and clocks (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** PROMISE. **It takes:** one cut link.

**Promise.** `docs/operating/repair.md`: "A link between two nodes [...] is cut: Its traffic goes through another node after about half a second."

**Seen,** with `10_join_takes_no_detour.py`. The node logs that it has a detour, and has not joined after 25 s. It showed in 3 of 3 runs. In the control the link to another node is cut, and it joins at once.

**Cause.** `Detours::route` in `crates/health/src/detours.rs` leaves out every `Message::Fencing`, and a join is `Fencing::Join`.

**Elsewhere.** By reading, the same message records a replaced or moved node's new address and changed flags. `Moved`, `Vacated` and `Superseded` take no detour either.

**Direction.** Keep only probes and their answers on the direct link.

## Test

`testing/known-bugs/disks/10_join_takes_no_detour.py` is expected to fail.
