#!/usr/bin/env python3
"""`zonedb status` forgets a location's dead agent when nodes restart.

--control: no node restarts.
"""

import subprocess
import time

from launcher import Stage, eventually, judge, require
from world_kit import CONTROL, World

GAME = 'import { t, table } from "zonedb";\nexport const player = table({ id: t.key() });'


def trouble(world: World) -> str:
    return (world.status()["backup"] or {}).get("trouble") or ""


def back_up(world: World, location: str) -> subprocess.Popen:
    return world.stage.spawn("agent", [world.binary, "backup", "run", "--to", location], world.environment("admin-token"))


def check() -> tuple[bool, str]:
    with Stage() as stage:
        world = World(stage).found(GAME)
        first = back_up(world, "backup")
        require(eventually(lambda: (world.status()["backup"] or {}).get("newest"), 30), "there is no backup")
        back_up(world, "second")
        time.sleep(5)
        first.kill()
        require(eventually(lambda: "not been heard" in trouble(world), 30), "the dead agent is never named")
        if not CONTROL:
            world.roll(stage.binary)
        time.sleep(3)
        return "not been heard" in trouble(world), f"with one agent dead, the trouble is {trouble(world)!r}"


judge(check)
