# calls-3000: A player's admission waits for a move that takes seconds

**Status:** open

Two of 50,000 simulator seeds broke L4, both with `--focus kicks`: 411200298 at `4175695d`, and 421200120 at `536b79ea`.
In the first, a node restarted at 22.6 s. From 25.1 s to 26.9 s a shard answered requests for admission with `Early`, because it awaited a row from another shard, though all nodes were healthy.
The edge then sent those clients away with `unavailable`, and they connected again. We have not traced why the move took so long.

`a_player_is_admitted_soon_after_a_node_has_restarted` in `testing/sim/tests/seeds.rs` runs those seeds. They have taken other courses since zones close their time, and pass, which does not show the bug to be fixed.
