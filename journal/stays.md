# A restless row stays for a moment

## The problem

A row whose own logic sends it over a border at every arrival outran all that followed it, since a follower also takes one commit for each border. Four bugs were left of that:
messages and gifts never came ([calls-1001](bugs/calls-1001-row-outruns-its-calls.md)), calls that do more than write in place were refused ([calls-1240](bugs/calls-1240-zone-tick-outruns-calls.md)),
and rows that were moved along fired no timers ([calls-1981](bugs/calls-1981-messages-to-itself-hold-off-timers.md), [calls-2481](bugs/calls-2481-walker-still-fires-no-timer.md)).

## The options

| Option | Verdict |
|---|---|
| Pause a row whenever something has missed it | Built and undone. Ordinary calls could then hold off a player's timers without end ([calls-1462](bugs/calls-1462-pause-holds-off-timers.md)) |
| Let a request get ahead of its row, and have timers and messages take turns | Built and kept, since neither slows the row. They cover only calls that write in place, and the row's own timers |
| Have a message wait in a zone to which its row returns | Rejected by reasoning. A gift cannot wait apart from its owner, and it does nothing for timers |
| Pause a row that has lapped a follower twice, within a share of the zone's time | Chosen |

A missed row is ordinary, but a follower that passes the same zone three times is not catching up. So no ordinary row ever stays. `crates/shard/src/writer/stays.rs` has the rule.
A stay lasts for as long as the follower was behind and 120 ms, and at most for a lap or a second. A follower gains on its row at every stay, so neither a long lap nor a long lag needs a long one. A zone begins the next only after four times as long again, and all its rows share them. So even a tick of the whole zone can be made to wait.

## The result

On three real nodes, one row walked to and fro by messages and one by timers. Each was sent 20 messages, 20 gifts and 10 calls that move it.
Before, 12 of the 40 messages and 12 of the 40 gifts had arrived by the end, and 13 of the 20 calls were refused. Now all arrive and all commit.

## The cost

While followers keep coming, the logic that would move such a row waits for up to a fifth of the time in each zone. If that is a tick, its other rows wait with it.
Each zone decides alone, so a row can stay once in every zone of its lap although its followers caught up in the first.
