# edges-6: An edge went back to an older game for good

**Status:** fixed

## How it showed

A gateway missed a publish, and its link to an edge came back last. JSON clients that did not wait for their `Welcome` were told that the new game's names did not exist, even after that gateway had been killed.

## Cause

The edge chose its schema only when a gateway sent one, and compared it only with the gateways that were usable at that moment.

## Fix

The edge chooses again at every poll: the newest game among the usable gateways, or among all if none is usable.

## Test

`the_newest_game_comes_back_with_its_gateway`.

## Cost

None.

## Review

An independent review reran the case that first showed the bug on real processes, and it held. It tried no new variant.
