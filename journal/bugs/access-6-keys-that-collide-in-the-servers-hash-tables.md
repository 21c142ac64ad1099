# access-6: Keys that collide in the servers' hash tables freeze a gateway and a zone's replicas

**Status:** fixed

## How it showed

One signed-in Wolfmarch player called `withdraw` on listings whose keys it had chosen. After 110,000 calls and 75 s an honest player began to lose its connection, and waited up to 13 s for a commit. 230,000 random keys disturbed nobody.

## Cause

`FastMap` was `FxHashMap`, whose hash is fixed and can be inverted, and players choose the keys of a shard's outcomes and pointers and of a gateway's routes. Each lookup of such a key read all the others.

## Fix

Every `FastMap` and `FastSet` hashes with `foldhash` under a seed of the process (`crates/model/src/hashing.rs`). The `zonedb` command and the Rust client draw it at random. The simulator and `zonedb test` keep a fixed one, so they still repeat. Nothing that replicas must agree on depends on a table's order, which already differed between a replica that had loaded a checkpoint and one that had not.

`foldhash` is not a cryptographic hash. It holds against a player who does not know the seed, and no hash is ever sent to a client. We did not use SipHash, because these tables are in every inner loop.

## Test

In `hashing.rs`, `keys_that_were_worked_out_for_the_former_hash_are_spread` and `keys_that_collide_under_one_seed_are_spread_under_another`.

## Cost

A hash takes a wider multiplication and one more load. The order of rows in a snapshot, which was never promised, now differs from one process to another.

## Review

An independent review checked that no table of a server uses the former hash, and that the seed is drawn before any server starts. It did not try to learn the seed from the order of rows in snapshots.
