# x-unfuzzed: Some parsers are not fuzzed

**Status:** fixed

## How it showed

A reviewer of the repository and its history (a model) listed it. The last fuzzing found faults in four decoders, all fixed. A checkpoint's count of delayed bytes is still trusted. Seals' plaintext, `identity.toml`, manifests, key sets, game bundles and the C# WebSocket framing are not fuzzed (`journal/proof.md`).

The promises concerned: None shown.

## Cause

Those parsers had no targets.

## Fix

Each has one now, and has been fuzzed for ten minutes without a failure ([the runs](../proof.md#fuzzing)). The count of delayed bytes is still trusted, as only damage with a valid checksum could falsify it.

## Test

`each_target_accepts_most_of_its_seeds_and_survives_their_damage` in `testing/fuzz/tests/seeds.rs`, and "a damaged WebSocket stream only ever causes an IOException" in `clients/csharp/Tests~/Sockets.cs`.

## Cost

Four more private items are public, and hidden from the documentation.
