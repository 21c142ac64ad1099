#!/usr/bin/env python3
"""backup-2421: after `stop-waiting --accept-data-loss`, zones read a version of the shared tables that the shared shard has lost.

Control: the node that had no replica of that shard is restarted before the override, as the runbook says.
"""

import json
import shutil
import time

from stage import CONTROL, Client, World, kill, main

GAME = """export const ware = shared({ id: t.key(), text: t.string() });
export const player = table({ id: t.key(), at: t.position() });
export const look = call(player, {}, (ctx) => ctx.get(ware, 1).text);
"""


def scene(stage):
    world = World(stage, nodes=4).found(GAME, "1x1")
    share = lambda text: world.must("share", stage.write("wares.json", json.dumps({"ware": [{"id": 1, "text": text}]})))
    share("kept")
    world.wait_whole()
    status = world.status()
    ports = {node["id"]: int(node["machine"][1:]) for node in status["nodes"]}
    lost, wiped, behind = (ports.pop(id) for id in [status["shared"]["writer"], *status["shared"]["followers"]])
    (other,) = ports.values()
    kill(world.nodes[behind])
    time.sleep(4)
    share("lost")
    stopped = [wiped, other] if CONTROL else [wiped]
    for node in [lost, *stopped]:
        kill(world.nodes[node])
    shutil.rmtree(stage.folder / f"{world.name}-{wiped}")
    world.start_nodes([behind, *stopped])
    time.sleep(4)
    world.must("stop-waiting", f"m{lost}", "--accept-data-loss")
    time.sleep(4)
    read, stored = Client(world.gateway(), 1, True).must("look"), world.rows("ware")[0]["text"]
    return read == stored, f"a zone reads {read!r}, and the shared shard has {stored!r}"


main(scene)
