#!/usr/bin/env python3
"""A new subscription to a zone that has been stopped for seconds freezes the connection's other queries for the whole outage.

docs/guarantees.md allows one second. Somebody else watches that zone, so the gateway has its mirror, and the client's own
zone has been quiet since. The world has one replica a shard, only so that one kill stops one zone.

--control: the client's own zone commits once between the stop and the subscription.
"""

import time

from definition import home_zone
from launcher import Stage, eventually, judge, now, require
from world_kit import CONTROL, Client, World

GAME = """
import { call, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), n: t.u32().default(0) });
export const join = call(player, { at: t.point() }, (ctx, { at }) => void ctx.insert(player, { id: ctx.key, at }));
export const fidget = call(player, { n: t.u32() }, (ctx, { n }) => void ctx.update(player, ctx.key, { n }));
export const near = query({ at: t.point() }, (q, { at }) => q.from(player).within(20).of(at));
"""


def centre(zone):
    return {"x": zone * 100 + 50, "y": 50}


def check():
    with Stage() as stage:
        world = World(stage).found(GAME, zones="3x1", founding=("--replicas", 1))
        port, writers = world.gateway(), world.writers()
        require(writers[0] != writers[2], "one node writes both zones")
        client, other = (Client(world, port, next(k for k in range(1, 99) if home_zone(k, 3) == zone)) for zone in (0, 2))
        for each, zone in (client, 0), (other, 2):
            each.must("join", at=centre(zone))
            each.subscribe(1, "near", at=centre(zone))
        world.kill(writers[2])
        require(eventually(lambda: other.noted("stalled"), 20), "the gateway does not notice the stop")
        time.sleep(3)
        if CONTROL:
            client.must("fidget", n=1)
            time.sleep(0.5)
        client.say(type="subscribe", id=2, query="near", args={"at": centre(2)})
        time.sleep(2)
        client.must("fidget", n=2)
        began = now()
        has_come = eventually(lambda: client.results[1]["player", client.key]["n"] == 2, 20)
        seen = f"came after {now() - began:.1f} s" if has_come else "had not come after 20 s"
        return has_come and now() - began < 5, f"the client's write to its own healthy zone {seen}"


judge(check)
