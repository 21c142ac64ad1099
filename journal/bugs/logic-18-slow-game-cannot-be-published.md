# logic-18: A game that took a few seconds to load could never be published

**Status:** fixed

## How it showed

A game computed a constant map in a third of the steps that loading may take. On a whole cluster its publish ended after about 40 s with "the directory has no writer".

## Cause

A node loads a game on its own thread before it takes the order to publish it. That cost the directory's writer its lead, and each attempt loaded the game again.

## Fix

A node keeps the game that it has tried out. The next attempt is taken at once, and the node does not load the game again to run it.

A game that takes over a million steps to load is loaded on another thread, and its engine is then moved to the node's. Other games load as before, and so does a node's first game.

That alone did not help a player who crossed a border. The node that had tried the game out ran it at once, and rows from there waited until the others had it too.
So that node now asks all the others to load a slow game, and holds the publish back while any says that it is loading.

A node that misses this request counts as unwell while it loads the published game, so it hands its writers over.
That alone left a call waiting for 1.6 s when two nodes began to load together. Each chose the other, which then refused, so the handover ran into its timeout and the pause after it.
A writer now gives a handover up as soon as it hears that its transferee is unwell, whatever the cause.

## Test

`a_node_loads_a_game_once_however_often_its_publish_is_tried`, `a_publish_waits_until_all_nodes_have_loaded_a_slow_game_and_players_do_not` and, for the engine, `a_slow_game_runs_on_the_thread_that_asked_for_it_and_is_held_to_its_limits`.
`players_play_on_while_nodes_load_a_slow_game` covers nodes that miss the request.

## Cost

A node keeps one more loaded game in memory after a publish that was refused, until the next. A slow game's first million steps are made twice, and its publish takes half a second more than the slowest node's load. Nodes have two new messages.
A zone none of whose replicas has the game yet takes no rows until one has loaded it, as when the only node of `--replicas 1` returns after a publish.

## Review

An independent tester attacked the fix on real processes, and found nothing. Games of 19 kinds loaded. Nine publishes of a slow game, eight of them with a node killed or paused, gave no wrong answer in 23,000 calls.
