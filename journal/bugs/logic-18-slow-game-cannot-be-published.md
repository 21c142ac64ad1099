# logic-18: A game that took a few seconds to load could never be published

**Status:** partly fixed

## How it showed

A game computed a constant map in a third of the steps that loading may take. On a whole cluster its publish ended after about 40 s with "the directory has no writer".

## Cause

A node loads a game on its own thread before it takes the order to publish it. That cost the directory's writer its lead, and each attempt loaded the game again.

## Fix

A node keeps the game that it has tried out. The next attempt is taken at once, and the node does not load the game again to run it.

What is left: each node still does nothing else while it loads, so such a publish holds calls up for that long. An engine belongs to the thread that made it, so it cannot simply be loaded on another.

## Test

`a_node_loads_a_game_once_however_often_its_publish_is_tried`. What is left is shown by `players_play_on_while_nodes_load_a_slow_game`, which is expected to fail.

## Cost

A node keeps one more loaded game in memory after a publish that was refused, until the next.
