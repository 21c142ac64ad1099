# access-6: Keys that collide in the servers' hash tables freeze a gateway and a zone's replicas

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

One signed-in Wolfmarch player called `withdraw` on listings whose keys it had chosen. 230,000 random keys take 7 s and disturb nobody. With the chosen ones, after 110,000 calls and 75 s an honest player on the same gateway thread began to lose its connection, and had no call committed for 4 s. In five minutes it lost 45 connections and waited up to 13 s. With three gateway threads and 230,000 keys, its longest wait was 5.6 s in one run, with elections, and 1.7 s in another. The cost grows with the square of the number of keys. These runs were on a busy machine, and so were the controls.
This breaks "one player cannot stop a zone" and the equal sharing of a zone's time (`docs/game-api.md`).
`FastMap` in `crates/model/src/lib.rs` is `FxHashMap`, whose hash is fixed and can be inverted, and players choose the keys of `Books::calls`, `Books::pointers` and the gateway's `Router::routes`. Every replica has the same table, and the time is charged to nobody.
Seed the hash of every table whose keys a client can choose. The simulator can pass a fixed seed, as long as nothing that is logged depends on the order of such a table.

## Fix

No fix has been tried yet.

## Test

[`access/colliding_keys_freeze_zone.py`](../../known-bugs/access/colliding_keys_freeze_zone.py), which is expected to fail.
