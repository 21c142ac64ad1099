#!/usr/bin/env python3
"""A game of 0.6 MiB is refused as over 1 MiB, because the code that wraps each CommonJS file counts as its source.

--control: the same bytes are in 60 files, not 600.
"""

from launcher import Stage, judge, require
from world_kit import CONTROL, World

HEAD = 'import { call, t, table } from "zonedb"; export const player = table({ id: t.key() });'
FILES = 60 if CONTROL else 600


def check():
    with Stage() as stage:
        world = World(stage).found(HEAD, zones="1x1")
        files = {f"f{n}": f"/** {'x' * (600_000 // FILES)} */ module.exports = () => {n};" for n in range(FILES)}
        files["index"] = "".join(f'exports.{name} = require("./{name}");' for name in files)
        for name, text in files.items():
            stage.write(f"game/node_modules/pack/{name}.js", text)
        done, said = world.publish(HEAD + 'import { f1 } from "pack"; export const go = call(player, {}, () => f1());')
        require(done or "may take" in said, said)
        return done, f"for {sum(map(len, files.values()))} bytes of source the publish says {said.splitlines()[0]!r}"


judge(check)
