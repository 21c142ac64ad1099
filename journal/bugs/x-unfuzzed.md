# x-unfuzzed: Some parsers are not fuzzed

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. The last fuzzing found faults in four decoders, all fixed. A checkpoint's count of delayed bytes is still trusted. Seals' plaintext, `identity.toml`, manifests, key sets, game bundles and the C# WebSocket framing are not fuzzed (`journal/proof.md`).

The promises concerned: None shown.

## What is left to try

Add those targets.

## Test

None shows it.
