# Keeping logs for the backup

Every restart of all nodes, and any absence of the agent for over a minute, left confirmed calls in no stored log ([season-8](bugs/season-8-restart-leaves-calls-in-no-log.md)). [The manual](../docs/operating/backup.md#while-the-agent-is-away) has the bound.

## A new timeline continues the log

An earlier entry feared that copying from the last timeline's tips would mark a copy of the world as diverged. So such a tip stays out of the catalog until a replica shows that it has that transaction.
If it has another, or all have trimmed what follows, that shard's log begins at its snapshot as before. A shard's snapshot waits for that answer. An agent that is killed in between finds the tips again in the earlier timelines, and nothing stored has changed its form.

## What a node knows

| Question | Chosen | What lost |
|---|---|---|
| How much is stored? | Each survey already says how old the newest stored moment is, and all that was committed before it is in the store. A replica keeps one sample of its commit index with a time | Positions for each shard need a new message of a size that grows with the world. The tips that the agent asks for are read, not stored, and only one replica hears them |
| Is there a backup, after a restart? | The directory already has agents' receipts. Its writer tells the nodes that report no agent whether it has one, and they keep their logs until then | A yes alone came too late for nodes that start before the directory ([vault-2](bugs/vault-2-early-nodes-trim-the-history.md)). Keeping logs after every start would cost worlds without a backup. A field in the map or a file on the node is a new stored format, and a node that joins would lack the file |
| What happens at the bound? | The node lets go of everything, until the next stored moment | A sliding window never closes the gap, and a backup that was given up would hold the memory for ever |

The bound is for the node, since logs are in memory. It is a quarter of one log's limit, because a restarted node cannot tell kept entries from recent ones for one retention, and they then count against that limit.
It is also an eighth of the free memory and of the room before the disk is cramped. A log takes up to four times its size on the disk, and several nodes may share a machine. Waiting for a cramped disk would have stopped calls on all nodes at once.

Checkpoints go on meanwhile, so letting go needs none. A large world fills 512 MiB in about a minute, so there the bound only doubles the time that an agent may be away. Reading kept logs from the disk would lift that, and was not tried.

## Games

The directory's log has each publish, and is kept by the same rule. The agent asks it for the games between the last stored one and the present one. It stores games strictly in order, so a reader that finds a later game knows that an earlier one will not come.
