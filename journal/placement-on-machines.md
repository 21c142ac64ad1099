# The new placement on separate machines

## The question

Do 120,000 players stay up on about 100 server cores, now that [only the directory moves load](who-moves-load.md), and what is the next limit?
One machine cannot answer that. Its 32 cores carry about a sixth of those players, its reproduction has no slow hosts or tunnels, and the earlier collapse showed only on separate machines.
