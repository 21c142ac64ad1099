# marks-4: `adopt` clears a snapshot from before the upgrade

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** LOST. **Takes:** more (those of leads-2).

**Promise:** K15, K16, and stopped-shards.md, by which adopting does not help a rolled-back disk. It falls under the third exception of guarantees.md, but so does leads-2, which counts as fixed. A peer has heard of later states. 40 confirmed calls are lost.

**Cause:** the last release's versions have lineage 0, and `choose_lineage` begins lineage 1 at the upgrade, as it does for an empty replacement. So `is_ancestor_of` is false for any snapshot from before the upgrade, the likeliest one to exist. A lineage reserved for "went on from lineage 0 with no doubt" would tell them apart.

**Last release:** yes, as leads-2 (not run again).

## Test

`testing/known-bugs/marks/4_adopt_clears_a_snapshot_from_before_the_upgrade.py` is expected to fail.
