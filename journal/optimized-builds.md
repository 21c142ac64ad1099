# Optimized builds

## The planted bugs were in the benchmarked binary

The simulator asked `model` for the feature `planted`. Cargo unifies the features of all that it builds together, so `cargo build --release` gave `zonedb` a test of a thread-local value at each of some 70 places.
`packaging/release` built one package, so it shipped another binary than the one that was measured.

Naming the package in every documented command would have left the trap. The bugs now exist only with debug assertions, as in the profiles `dev` and `sim`, and the feature is gone.
A release build of the simulator refuses `--plant`. What the tests cost was not measured.

## Thin LTO and a profile

A call's time is spread over hundreds of small functions in several crates. `packaging/optimize` builds an instrumented binary, plays `packaging/training` on it, and builds again with the profile.

- The two training workloads have their own worlds, rates, radii and seeds, and no figure is reported from them. They cover edges with TLS, direct clients, crowds, fast moves and resuming. Like every workload they play Driftmere.
- They have no ticks, no JSON clients, no backups and no faults. LLVM takes such code for cold, and optimizes it for size.
- QuickJS is compiled by the C compiler, without a profile. One game would train its interpreter badly for others.
- The bench kills its servers, and a killed process writes no profile. LLVM's continuous mode (`%c`) wrote files that `llvm-profdata` called truncated, so the bench has `--stop-gently`.
- `./test` does not run this build. `packaging/test.sh` packages a binary that exists already.
