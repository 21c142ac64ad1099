# Weighing nodes

## The problem

With [120,000 players on separate machines](placement-on-machines.md), 9.8% of calls were refused while nodes were on average 66% busy. We inferred that zones stayed on nodes that could not carry them.

The report bears that out. Node 4's turns took 58 ms on average, against 1.9 ms for all nodes, and its host stole two fifths of the time that its machine wanted. A request expires after 40 slices, one in each turn, and 40 such turns are its mean wait of 2.4 s.
Its peers did not find it slow, because a node's round trips are excused while its watchdog reports a long turn. And "66% busy" says little: a node spends its spare time on shorter rounds, and stolen time does not count as its own.

## The reproduction

Eight nodes on one machine each have a quota of 0.3 cores, enforced with SIGSTOP. 4,000 players make 16,000 calls a second in 384 zones, a fifth of them in a town of 20 zones. For 30 s, two nodes get 40% of their quota.

At `5c238f79`, 20% of all calls were refused from the tenth second on. The slow nodes' turns took 60 and 74 ms, and their requests waited 0.5 and 0.9 s, against 19 ms elsewhere.
**It was worse than we had inferred: the directory gave the slow nodes more writers.** One went from 37 to 56. A zone's load was what it had committed, so a node that refused calls looked idle.
