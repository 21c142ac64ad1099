# sluice-3: A zone with late watchers takes fewer than its 1,000 calls a second

**Status:** fixed
**Class:** other broken promise

An independent tester of gateways (a model) found it in [the limit on a zone's callers](../charging-callers.md). With one slow gateway, a zone took 830 to 920 calls a second, even if only 940 were offered.

The zone's rate grew with each call and decayed only ten times a second, so it read up to 13% too high. The zone now has an allowance that is earned continuously, and nobody is refused while any of that is left.

`a_zone_takes_all_of_its_thousand_calls_a_second`, in `crates/node/src/brake/tests.rs`, covers it, and was not run without the fix. The finder's script held in one run.
