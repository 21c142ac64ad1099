# Weights, budgets, groups and the queue on separate machines

## The question

[The last run](placement-on-machines.md) of 120,000 players refused a tenth of the calls, and we inferred that slow nodes keep their writers.
Do the refusals end, now that the directory weighs nodes? Does the queue of logins let a cluster with room fill as fast as before? And what is the next limit, now that gateways serve groups?
One machine has neither the cores for these players nor hosts of different speeds.

## The second question

In the first run an acknowledgement took 119 ms, in four round trips of 13 to 26 ms. How much of that is the machines' network, which a bare UDP echo beside the servers will show?
And do [fewer echoes and later refusals](acknowledgements.md) end the remaining refusals?

## The third question

120,000 players stay up, but with a third of the whole world's density and on a third of its machines. Does the whole world still collapse, on 318 server cores? If not, which limit comes first at that size?
