# x-revived-word: A disk that went back revived the naming of a running node, and calls were lost

**Status:** fixed

## How it showed

A developer (a model) saw seed 20 of the simulator's `--focus backup` lose a committed entry, on a branch. By our reading of its trace, `stop-waiting` had named C, which was running on an empty disk, and A's disk was copied just then.
Later A and C committed while B lagged. A went back to the copy unnoticed while C was away, and went on with B. The test below loses calls by that history on the cores.

Seed 484 had lost an entry once on an earlier branch. Its trace was not kept, and it passes now, so nothing shows whether that was this bug.

## Cause

The command both writes a disk off and excuses an absent node. The second part was stored for every named node. For one that was running it lapsed at the next heartbeat, but stayed on the disk for up to a second.

## Fix

Since release 0.5 no name is stored, and a committed demotion does that job ([healing](../healing.md)). A false word remains, which the fault model lists. The rest of this file is about release 0.4.
`a_name_is_not_revived_beside_a_replica_that_was_named_while_it_ran` now passes.

## The fix of release 0.4

A node that is up and in touch is not excused, so nothing about it is stored. Its disk is written off in memory alone.

The name of a node that is away is still stored, so that the others can restart without it. An unnoticed rollback could revive that name after the node had come back. Two rules now prevent that:

- A named process that was only frozen or cut off is ignored by the nodes that share its groups, until it has taken a new incarnation. So it must hear every other voter, as after a restart, and each stores that incarnation. This takes cluster version 2.
- A restarted replica goes by a stored name only once a voter that has started has answered it. That answer's crash vector ends a name that is out of date.

## What that left

No server can tell the two histories of either pair apart, since they leave the same disks, and B the same memory. In the first pair the word is given after the rollback:

- B lags, C dies and A crashes. The operator names C. The shard must go on, which is what the command is for.
- B is frozen while A and C commit. C dies, A's disk goes back unnoticed, and the operator names C.

In the second the word is a stored one, and the operator has also named a node that was running:

- C is down and named. B freezes, A restarts, and B wakes. The shard must go on, since the manual says that C stays named.
- While B is frozen, C comes back and B is named. A and C commit, C dies, and A's disk goes back unnoticed to when only C was named.

We tried letting no replica go by a stored name. The second history then waited, but the same calls were lost as soon as C was named again, as the runbook says to do for that wait.
It also stopped the shard at every restart beside a named machine, against PF11 and [disks-9](disks-9-named-machine-does-not-stay-named.md). `nodes_restart_in_turn_once_a_voter_that_is_away_has_been_named` and `a_machine_stays_named_while_another_is_restarted_to_adopt_its_folder` failed, and we undid it.

Until an upgrade is finalized, a named node that was only frozen cannot be told to start again, since release 0.3 has no such message. Its naming is then enough for the second loss.
The fault model of release 0.3 already excluded all of these, as an old disk that makes a majority with named replicas. No fix is left to try.

## Test

`a_disk_that_has_gone_back_does_not_revive_the_naming_of_a_running_node`, in `crates/node/tests/node/old_disks.rs`.
In `names.rs` beside it, `a_named_node_that_was_only_frozen_commits_nothing_until_every_voter_knows_of_its_return` lost calls without the first rule, and `replicas_that_have_all_restarted_do_not_go_by_a_stored_name` shows the second.
`naming_the_last_replica_that_has_a_call_beside_an_unnoticed_rollback_loses_nothing` and `a_name_is_not_revived_beside_a_replica_that_was_named_while_it_ran` are expected to fail. The model of memberships has no stored names, so both rules are only reasoned and tested.

## Cost

If all of a shard's remaining nodes restart together, the absent one must be named again. A named node that wakes waits for every voter, like one that has restarted.

## Release 0.5

No cluster runs at version 1 any more, so what is said above of release 0.3 and of the time before a finalizing no longer applies.
