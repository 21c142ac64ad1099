# Imports

A game may import JSON, a folder that it shares with its client, and pure npm packages. All of them go into the published program, so servers need no files.

- **Resolving.** `oxc_resolver` was tried first. It turns on `preserve_order` in `serde_json` for the whole workspace, which changes the order of keys in all JSON that servers write.
  The rules that a game needs (`exports`, `module`, `main` and extensions) are short, so the crate had its own at first. Commit `d4f033c2` took `oxc_resolver` after all, so JSON objects are now written in the order of their columns or fields.
- **State.** A game may keep no state outside its tables, and a package is held to that too. Many pure packages keep a typed array as scratch space, so
  a package's typed arrays of up to 64 KiB are put back after each run.

| Package | Result |
|---|---|
| `simplex-noise`, `pathfinding`, `tinyqueue` | They work |
| `gl-matrix` | Refused: it has a module variable that a function assigns |
| `remeda` | Refused: its index imports a module that uses `BigInt`, and unused modules are not left out |
