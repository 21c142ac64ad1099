#!/usr/bin/env python3
"""A rolling upgrade resets every stream that reads a column which once came with a migration, and events are lost.

The migration has long finished on the last release. The client stays connected through an edge while the nodes and then
the gateways are upgraded one at a time. Its second query, of numbered events, reads no migrated table.

--control: the column is added without a migration.
"""

import time

from launcher import Stage, eventually, is_ready, judge, require
from world_kit import CONTROL, Client, World, in_background, last_release

GAME = """
import { call, event, migrate, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), gold: t.u32() /*more*/ });
export const line = event({ at: t.position(), number: t.u32() });
export const join = call(player, {}, (ctx) => void ctx.insert(player, { id: ctx.key, at: { x: 50, y: 50 }, gold: 3 }));
export const say = call(player, { number: t.u32() }, (ctx, { number }) => void ctx.emit(line, { at: { x: 50, y: 50 }, number }));
export const view = query({}, (q) => q.from(player).within(20).of(player, q.caller));
export const chat = query({}, (q) => q.from(line).within(20).of(player, q.caller));
"""
MIGRATION = "export const mint = migrate(player, (old) => ({ silver: old.gold * 10 }));"


def check():
    with Stage() as stage:
        world = World(stage)
        world.binary = last_release()
        world.found(GAME, zones="2x1")
        gateways = [world.gateway(), world.gateway()]
        edge = world.edge()
        Client(world, edge, 1).must("join")
        require(*world.publish(GAME.replace("/*more*/", ", silver: t.u32().default(0)") + ("" if CONTROL else MIGRATION)))
        time.sleep(3)
        client = Client(world, edge, 1)
        client.subscribe(1, "view"), client.subscribe(2, "chat")
        world.binary = stage.binary
        speaker, said, is_over = Client(world, world.gateway(), 1), [], []

        def speak():
            while not is_over:
                if speaker.call("say", number=(number := speaker.number))["outcome"] == "committed":
                    said.append(number)

        speaking = in_background(speak)
        world.roll(stage.binary)
        for port in gateways:
            world.roll(stage.binary, [port])
            require(eventually(lambda: is_ready(port), 30), "a gateway is not ready")  # noqa: B023
            time.sleep(3)
        is_over.append(True), speaking.join()
        heard = lambda: {op["row"]["number"] for op in client.events}
        require(eventually(lambda: said[-1] in heard(), 30), f"the client never catches up: {client.notes}")
        resets, missed = [it["why"] for it in client.noted("reset")], set(said) - heard()
        return not resets and not missed, f"the upgrade brought the resets {resets}, and {len(missed)} of {len(said)} events never came"


judge(check)
