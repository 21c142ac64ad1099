# x-copy-map: A copy's first map for a command listed the original's gateways

**Status:** fixed

## How it showed

A developer (a model) saw `fencing::a_copy_of_a_world_never_gives_out_a_map_with_the_originals_gateways` fail once on a busy machine.

## Cause

By reading, an adopted node gives a command its map before the directory has recorded the move, so that `zonedb stop-waiting` works. The directory dismisses the gateways only with that record. Gateways themselves get no map until then.

## Fix

Such a map goes out without gateways.

## Test

That test, which is unchanged. It meets the case only by chance.

## Cost

`zonedb status` lists no gateway until the directory has recorded the move of a whole cluster.
