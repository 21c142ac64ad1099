# What the console calls healthy, and what it remembers

Use in a browser showed six faults. Each now has a test in `clients/typescript/test/console.test.ts`, which failed on the build before the fix. Nothing here was timed.

| Problem | Chosen | Not chosen, and why |
|---|---|---|
| "healthy" while a tick fails or a dead letter waits | The page adds the game's failures to the servers' checks. Lateness and memory only make it say "running, with warnings" | Adding them to `Check::ALL`. Scripts run `zonedb status --check` before they take a machine away, and one old dead letter would stop every upgrade |
| 100 rows and no more | A page begins at a key | An offset, which shifts the page whenever a row before it comes or goes |
| No rows of a shared table | Read the shared shard's feed, which needed no new message | The nodes' copies, which are read in pages that cover all shared tables |
| A selection is lost | Patch the page in place, knowing a row by its first cell | Pausing the polls while text is selected, which shows old rows as current |
| A lasting player | Connect only on a click | A connection that skips `onConnect`, which would change the protocol. The cost is that the map has no dots until the click |
| A gateway vanishes, and no history | The nodes already report gateways that left in the last five minutes. Events are kept by the tab | Events kept by the cluster. They would be complete, but need a stored record. The tab misses what happens while it is hidden |
| `zonedb dev` advises `stop-waiting` | Its nodes' `zonedb_node::time` warnings are left out, since they share a clock and are restarted | Holding back the log until the cluster is ready. The first guess was that only a start printed it, but in two of three runs it came last, just before "Stopped" |

A search by key follows `Ask::Locate` from the key's home, and then reads that one zone. `Operator::cut` would have served too, but copies the table from every zone into the gateway.
It used to locate the row again whenever the follower that it read was behind. Each such question is a transaction, so in a quiet zone the follower was behind again.
The browser's test of it took 5, 7, 8 and once 85 s. It now waits for the follower, and that test took 1.6 s. No test forces the lag.

## A search by an indexed column

Nothing says which zone has the value, so all must be asked.

| Option | Verdict |
|---|---|
| `Operator::cut`, and a filter in the gateway | Not built. It is exact, but `zonedb sql` takes about 5 s and 265 MB for a million rows, and this process serves players |
| Each writer searches its index, and its rows in transit | Wrong by itself. A row can move from a zone that has yet to answer to one that has. With 20 rows that jump 20 times a second, 40 searches missed none, but one during a failover found only 15 |
| The same, and then each log from the answer up to its head | Chosen. At the moment between the two rounds, a row is in some zone or leaving it. It was there at that zone's answer, or has arrived since |

With a million rows in 16 zones, the first search of a column took 1.0 s for names and 0.3 s for numbers, to build the indexes. Later ones took 5 to 13 ms, and opening a row took 130 to 170 ms.
That was an optimized build under `zonedb dev`, at a load average of 125 on 32 cores. A world of 2,000 zones was not tried.
