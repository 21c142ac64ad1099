# Where the time goes in the whole world

## The questions

[The last run](whole-world-limits.md) of 400,000 players failed, and its records could not say why. One machine holds a twenty-fifth of that world, with neither its 90 nodes nor its hosts of different speeds.

1. With records by thread and by phase: where does a call's time go, and why are the slowest slow? Does the world recover, now that late threads drop their unused mirrors and the directory hears of demand?
2. After each round of fixes: which limit comes next?
3. In the first of these runs, nodes' loops waited for their pinned cores a third of the time while half of each machine was idle. Is that the machines' tunnels, and does it end without pinning? A fifth of the world on 16 machines can answer that.
