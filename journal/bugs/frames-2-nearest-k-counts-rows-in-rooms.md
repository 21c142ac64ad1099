# frames-2: A nearest K around a point far west of the world counts the rows that go into rooms

**Status:** fixed
**Class:** wrong answer

## How it showed

An independent tester of live queries (a model) gave `.within(1000000).of(at).nearest(3)` a centre 900 km west of the world. After two mobs had gone into a room, the view had two rows and a new subscription three.

## Cause

Gateways keep rooms on a plane 1,025 km west of the world, which such a circle reaches. A region tests its bounds, but a rim, an edge and the search for a nearest K went by distance alone.

## Fix

`is_on_plane_of` is the one test that rims and edges use, and the search keeps to its strip in both directions. Refusing such centres would have broken games that follow the manual.

## Cost

Two comparisons for each change that a rim takes.

## Test

`quiet::a_circle_around_a_point_outside_the_world_has_no_row_of_a_room`, in the oracle, failed without the fix, with wrong snapshots too. The finder's script holds.
