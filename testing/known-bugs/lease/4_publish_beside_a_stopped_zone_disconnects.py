#!/usr/bin/env python3
"""While one zone is stopped, a publish with a slow `onAdmit` disconnects players of a healthy zone.

--control: no zone is stopped.
--no-publish: the zone is stopped, and nothing is published.
"""

import signal
import sys
import time
from collections import Counter

from definition import home_zone
from launcher import Stage, judge, require
from world_kit import CONTROL, Client, World

GAME = """
import { onAdmit, t, table } from "zonedb";
export const player = table({ id: t.key() });
export const admit = onAdmit(player, () => { for (let n = 0; n < 400000; n++); });
"""
ZONES, PLAYERS = 4, 200


def check() -> tuple[bool, str]:
    with Stage() as stage:
        world = World(stage, nodes=4).found(GAME, zones=f"{ZONES}x1", founding=("--replicas", 1))
        port, writers, status = world.gateway(), world.writers(), world.status()
        keeper = next(it["address"] for it in status["nodes"] if it["id"] == status["directory"]["writer"])
        victim = next(it for it in writers if it != writers[0] and not keeper.endswith(f":{it}"))
        keys = [key for key in range(1, 3000) if home_zone(key, ZONES) == 0][:PLAYERS]
        clients = [Client(world, port, key) for key in keys]
        if not CONTROL:
            world.servers[victim].send_signal(signal.SIGSTOP)
        time.sleep(14)
        require(not any(it.is_closed for it in clients), "players were disconnected before the publish")
        if "--no-publish" not in sys.argv:
            require(*world.publish(GAME.replace("400000", "400001")))
        time.sleep(16)
        closed = Counter(str(it.noted("goodbye")) for it in clients if it.is_closed)
        return not closed, f"{closed.total()} of the healthy zone's {PLAYERS} players were disconnected: {dict(closed)}"


judge(check)
