# Recovery on separate machines

## The question

With 200,000 players, the least that showed the collapse of [peak-1](bugs.md), does the world come back from a power cut of all nodes and gateways within 45 s? Does the manual's rolling restart of gateways then fail calls?
The new rules had been tried only with 3,000 players on one machine, where no gateway has more than a few hundred mirrors to fetch.
