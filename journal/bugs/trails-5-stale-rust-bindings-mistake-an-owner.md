# trails-5: Older Rust bindings read an item of market 1 as an item of hero 1

**Status:** fixed

**Class:** wrong answer

Found by an independent tester who followed earlier testers' leads (a model).

## How it showed

After a publish had changed `t.owner(hero)` to `t.owner(hero, market)`, both items read as `Owned { owner: Key(1) }`.

## Cause

`Owned` ignored the owner's table, and bindings did not record which one they knew.

## Fix

Bindings record the one table of an `Owned`, and an owner of any other gives `Outdated`, also within a `Place` or an `OrIn`. Bindings of 0.5 record none, so with this library they give `Outdated` for every owner once the column has several tables. C# bindings now record the same, and whether the row can be in a room, and throw for any other place. TypeScript's bindings are only types, and its rows always have the owner's table where there are several.

## Cost

None. A first version also outdated bindings when the owner's table was renamed, which an earlier test caught.

## Test

`old_bindings_do_not_take_an_owner_of_another_table_for_their_own` in `crates/zonedb/tests/cluster/rust_bindings/mod.rs`. It failed without the fix. The finder's script holds, in a copy that links the debug libraries.
