#!/usr/bin/env python3
"""k-day-off: a cluster that was stopped on Friday and is started on Monday runs nothing until somebody runs `accept-time`.

With --control it is off for 20 hours.
"""

from launcher import Stage, eventually, is_ready, judge, require
from studio import CONTROL, found, shifted, stop

GAME = "export const hero = table({ id: t.key(), at: t.position() });"
OFF = (20 if CONTROL else 62) * 3600


def check():
    with Stage() as stage:
        world = found(stage, GAME)
        gateway = world.gateway()
        stop(world, gateway)
        stop(world, *world.nodes)
        world.env |= shifted(OFF)
        for port in *world.nodes, gateway:
            world.restart(port)
        if eventually(lambda: is_ready(gateway) and world.tool("status", "--check")[0], 45):
            return True, f"after {OFF // 3600} hours off, the world started by itself"
        stepped = "CLOCK STEPPED" in world.tool("status")[1]
        world.must("accept-time")
        require(eventually(lambda: is_ready(gateway), 30), "the world does not start even with accept-time")
        return (
            False,
            f"after {OFF // 3600} hours off, no gateway took players for 45 s, until accept-time (CLOCK STEPPED: {stepped})",
        )


judge(check)
