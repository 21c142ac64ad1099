# The faster gateways and edges on separate machines

## The questions

1. One machine has few links and no stolen time. With 77,000 players on 18 machines, do the growing window, the shorter tick and the hub's beat still gain, by turns with release 0.5?
2. How much of the tail is the bench's own bots? With bots on machines of their own, do clients leave a slow edge?
3. With 400,000 players, what are the view's p50 and p99, beside release 0.5 on the same hosts, and what then stands in the way?
