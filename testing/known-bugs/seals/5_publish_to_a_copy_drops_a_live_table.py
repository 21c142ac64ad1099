#!/usr/bin/env python3
"""A command whose `--join` lists only a staging copy's nodes still acts on the live world.

The copy is made as in the tests of `fencing.rs`: adopted folders, another secret, and the live admin token.
`publish --drop` is given one of the copy's addresses, while the copy's map still lists the live nodes.

--control: it comes once the copy's map has its own addresses.
"""

import re
import shutil
import sys
import time

from launcher import Stage, eventually, is_listening, judge, require
from scenes.stage import World

CONTROL = "--control" in sys.argv
BARE = 'import { t, table } from "zonedb"; export const tree = table({ id: t.key() });'


def check():
    with Stage() as stage:
        live = World(stage).found(BARE + "export const chest = table({ id: t.key(), gold: t.u32() });")
        stage.write("chest.csv", "id,gold\n1,500\n2,700\n")
        live.must("load", "chest.csv")
        copy = World(stage, "copy")
        copy.secrets["admin-token"] = live.secrets["admin-token"]
        live.kill(*live.nodes)
        for original, port in zip(live.nodes, copy.nodes):
            shutil.copytree(live.data(original), copy.data(port))
            copy.must("adopt", copy.data(port), "--address", f"127.0.0.1:{port}")
        live.start_nodes()
        require(live.becomes_whole(), "the live world does not start again")
        copy.start_nodes()
        require(eventually(lambda: len(copy.deaths()) == len(copy.nodes), 20), "the copies do not ask for the former secret")
        copy.start_nodes("--previous-secret-id", re.findall(r"--previous-secret-id (\w+)", stage.said(copy.nodes[0]))[-1])
        require(eventually(lambda: all(map(is_listening, copy.nodes)), 20), "the copies do not listen")
        status = live.status()
        follower = next(it for it in status["nodes"] if it["id"] != status["directory"]["writer"])
        seed = copy.nodes[live.nodes.index(int(follower["address"].split(":")[1]))]
        time.sleep(20 if CONTROL else 0.5)
        _, said = copy.publish(BARE, "--drop", "chest", "--join", f"127.0.0.1:{seed}")
        has_chests, answer = live.tool("export", "rows", "--tables", "chest")
        return has_chests, f"the publish says: {' '.join(said.split())[:150]} The live world says: {answer.splitlines()[-1]}"


judge(check)
