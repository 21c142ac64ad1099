# Real power cuts, with the new rules for disks

**The question.** What a node trusts at its start has changed: disks have versions, a replica can be doubted, and a stop can be witnessed.
Does a node whose machine really loses its unsynced writes still start by itself, and does every confirmed call survive, also when all nodes lose power together?

One machine cannot answer this. Killing a process there keeps the page cache and closes its sockets, so no write is lost and every peer is told at once.

**The smallest cluster.** A shard needs three machines of nodes. Cutting off a gateway's machine and an edge's needs two of each, and the bots need one that is spared. That makes eight.
