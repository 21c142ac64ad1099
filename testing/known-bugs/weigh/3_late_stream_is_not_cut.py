#!/usr/bin/env python3
"""A gateway that has 2% of a core lets live streams fall far behind, and neither cuts them nor tells their clients.

A tick changes all of 1,000 rows ten times a second, so a stream that has lost 5 s is due to be reset.

--control: the gateway is not throttled.
"""

import signal
import time

from launcher import Stage, eventually, judge, now, require
from world_kit import CONTROL, Client, World

GAME = """
import { call, everyZone, query, t, table } from "zonedb";
export const player = table({ id: t.key() });
export const rock = table({ id: t.key(), at: t.position(), n: t.u32().default(0) });
const place = () => ({ x: Math.random() * 99, y: Math.random() * 99 });
export const make = call(player, {}, (ctx) => {
  for (let id = 1; id <= 1000; id++) ctx.insert(rock, { id, at: place() });
});
export const tick = everyZone(100, (ctx) => {
  for (const { id, n } of ctx.all(rock)) ctx.update(rock, id, { n: n + 1, at: place() });
});
export const see = query({ r: t.int(0, 999) }, (q, { r }) => q.from(rock).within(r).of({ x: 50, y: 50 }).orderBy("id").limit(2));
"""


def ticks_seen(client: Client) -> int:
    return max((row["n"] for row in list(client.results.get(1, {}).values())), default=0)


def check() -> tuple[bool, str]:
    with Stage() as stage:
        world = World(stage).found(GAME, zones="1x1")
        port, witness = world.gateway(), Client(world, world.gateway(), 99)
        witness.must("make")
        witness.subscribe(1, "see", r=200)
        clients = [Client(world, port, key) for key in range(1, 31)]
        for client in clients:
            for id in range(1, 7):
                client.say(type="subscribe", id=id, query="see", args={"r": 200 + 13 * client.key + id})
        is_live = lambda it: len(it.results) == 6 and ticks_seen(witness) - ticks_seen(it) < 5
        require(eventually(lambda: all(map(is_live, clients)), 20), "the clients do not catch up")
        time.sleep(3)
        require(all(map(is_live, clients)), "the gateway is overloaded already")
        end = now() + 20
        while now() < end:
            world.servers[port].send_signal(signal.SIGCONT if CONTROL else signal.SIGSTOP)
            time.sleep(0.15)
            world.servers[port].send_signal(signal.SIGCONT)
            time.sleep(0.003)
        lags = [(ticks_seen(witness) - ticks_seen(it)) / 10 for it in clients if not it.notes]
        late = [lag for lag in lags if lag > 12]
        return not late, f"{len(late)} of 30 clients were over 12 s behind, and told nothing; the worst by {max(lags, default=0)} s"


judge(check)
