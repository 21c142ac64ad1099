#!/usr/bin/env python3
"""backup-746: a `zonedb share` that changes the tables while one node is cut off is never listed by `zonedb commands`.

Control: the node is killed instead.
"""

import json
import sys
import time

sys.dont_write_bytecode = True
from stage import CONTROL, World, kill, main, require, said, tell


def scene(stage):
    world = World(stage).found("export const ware = shared({ id: t.key(), price: t.u32() });")
    node = world.nodes[world.ports[0]]
    kill(node) if CONTROL else tell(node, "isolate both")
    time.sleep(3)
    file = stage.write("wares.json", json.dumps({"ware": [{"id": 1, "price": 5}]}))
    first = world.run("share", file)
    require(world.rows("ware"), "the change was not made")
    world.start_nodes(world.ports[:1]) if CONTROL else tell(node, "isolate off")
    world.wait_whole()
    again = world.must("share", file).strip()
    is_listed = "share" in world.must("commands")
    return is_listed, f"listed: {is_listed}. The command said {said(first)!r}, and then {again!r}"


main(scene)
