# Random publishes against a model

## The problem

The losses in migrations (upgrades-4, leads-1, leads-4) each took a sequence of publishes that no test had.

## Where it runs

`zonedb test` has virtual time and would replay exactly. But its `publish` returns only once the rows have migrated, and its `load` knows nothing of exports, so it hides both what a query sees meanwhile and the checks of older files.
The test therefore drives `zonedb dev` with the real commands and the TypeScript client. A step takes one to two seconds on a busy machine, and a seed fixes the steps but not their timing.
Some migrations throw for one row, which keeps them under way across later publishes whatever the timing.

## What it finds in release 0.3

An earlier form of the generator failed on 12 seeds of 12. The failures that were read are of the kind of leads-1: a new query is sent a value that a migration has yet to replace.
With the checks of queries and loads taken out, one seed of six found a spent migration accepted without a word, which is the cause of upgrades-4. The other five stopped at the flag `--spent`, which that release lacks.
It checks for leads-4, but was not seen to find it. That takes a table so large that its rows outlast the next publish.

## Wrong guesses

- The model first took it that every gateway has the game once `zonedb publish` has returned. In three seeds of six, a new client then got the earlier game's rows. The command waits only for nodes, and a gateway hears of a game at its next ping, 100 ms later.
  Until then it takes nothing that the new game has written, so its results are true of an earlier moment. The model now holds a subscription to the new rows once its client has been told of the game. One that is made sooner may also begin with the rows from just before the publish.
- It also took every refusal of a call for a failure. At low priority on a saturated machine, about a third of the seeds met `Unavailable`. It now makes such a call again, and still fails if the call is refused for two minutes.
