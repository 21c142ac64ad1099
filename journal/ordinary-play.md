# What ordinary play costs

## The problem

The gains of release 0.5 reached little beyond the workloads that were tuned. So we wrote five of other kinds: `outback` has thinly spread players, `friends` has friend lists, `dungeons` has rooms, `herds` has a tick, and `bazaar` has idle players, hidden gold and logins.

In a quarter of `outback`, 3,000 players had 200,000 turns a second for 22,000 frames. Groups took 48% of their gateway, and three in four made no frame.

## Groups that rest

A group skips its turn while nothing has changed near any member. That only decides when a member has its turn, so a mistake in it would delay a frame until the next heartbeat, and could not make one wrong.
