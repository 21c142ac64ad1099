# One crate for Raft

**Problem.** `Replica` reached into raft-rs from 16 files, so the code that durability rests on had no boundary.

**What was built.** `crates/consensus` has the log, elections, replication and the rule for restarts. It reads its node through the trait `View`, and puts all that an input wants done into one batch of `Output`s. Its role is an enum.
Eighty fixed simulator seeds, ten of them churning, gave the same digests before and after. `Replica` went from 227 methods to 154.

| Choice | Why (reasoned) |
|---|---|
| A trait for what it reads, and no copy of the node's state for each input | An append reads three of some thirty values |
| Random draws and `watch` act at once, outside the batch | The same input reads their results |
| The node owns the batch's buffer | Each of thousands of replicas would otherwise keep room for its largest |
| Snapshots and the choice of a transferee stay in the node | They need the state machine, the clocks and the nodes' health |
| `storage` takes raft-rs's `Entry` from this crate | raft-engine wants a protobuf message, and existing logs hold that one |
