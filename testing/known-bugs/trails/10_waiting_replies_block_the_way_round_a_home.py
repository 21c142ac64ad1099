#!/usr/bin/env python3
"""Replies that wait for the fix of a bug use up a zone's room for detours, so other players' messages wait for a stopped home.

The world has one replica of each zone, so that killing a node stops zones. 2,500 replies of 8 KB wait in a running zone.
Another player then sends a message to each of some rows of a second running zone. Control: the reply does not throw.
"""

import time

from rig import eventually, require, run
from rig_world import World

GAME = """
import { call, handler, request, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), letters: t.u32().default(0) });
export const clerk = table({ id: t.key(), at: t.position() });
export const join = call(player, { at: t.point() }, (ctx, { at }) => { ctx.insert(player, { id: ctx.key, at }); return ctx.zone.min.x; });
export const letters = call(player, {}, (ctx) => ctx.get(player, ctx.key)!.letters);
export const letter = handler({}, (ctx) => ctx.update(player, ctx.key, { letters: ctx.get(player, ctx.key)!.letters + 1 }));
export const write = call(player, { to: t.list(t.key()) }, (ctx, { to }) => to.forEach((key) => ctx.send(player, key, letter, {})));
export const report = request({ text: t.string(), fails: t.bool() }, (ctx) => {}).replied((ctx, { fails }) => { if (fails) throw new Error("a bug"); });
export const file = handler({ fails: t.bool() }, (ctx, { fails }) => ctx.ask(clerk, ctx.key, report, { text: "x".repeat(8000), fails }));
export const hire = call(player, { fails: t.bool() }, (ctx, args) => {
  for (let count = 0; count < 25; count++) ctx.send(clerk, ctx.insert(clerk, { at: ctx.get(player, ctx.key)!.at }), file, args);
});
"""


class Unreplicated(World):
    def __init__(self):
        super().__init__(GAME, nodes=3, columns=6, rows=1)
        self.found = ("--replicas", 1)


def probe(control):
    with Unreplicated() as world:
        writers = {zone["shard"]: zone["writer"] for zone in world.status()["zones"] if zone["shard"] < 6}
        directory = world.status()["directory"]["writer"]
        doomed = next(node for node in world.nodes if world.id_of(node) != directory)
        lost = world.id_of(doomed)
        here, there = [shard for shard, writer in writers.items() if writer != lost][:2]
        clients, homes = {}, {}
        for key in range(1, 41):
            clients[key] = world.connect(key)
            homes[key] = int(
                clients[key].must("join", at={"x": 100 * (here if key <= 11 else there) + 50, "y": 50}) // 100
            )
        readers = [key for key in range(12, 41) if writers[homes[key]] == lost]
        require(readers, "no reader has its home on that node")
        for _ in range(10):
            for key in range(1, 11):
                clients[key].must("hire", fails=not control)
            time.sleep(0.3)
        time.sleep(3)
        doomed.kill()
        time.sleep(8)
        world.connect(11).must("write", to=readers)
        arrived = lambda: sum(clients[key].must("letters") for key in readers)
        eventually(lambda: arrived() == len(readers), 15, 1)
        return arrived() == len(
            readers
        ), f"{arrived()} of {len(readers)} messages between two running zones arrived within 15 s"


run(probe)
