#!/usr/bin/env python3
"""backup-27 = replication-20: one machine goes back to release 0.1, with the folder that was copied before the upgrade.

Promise of release 0.2: "copy the stopped folders first, go back one machine at a time, and wait for
`zonedb status --check` after each" (docs/operations.md). Control: all the machines go back together.
"""

import os
import shutil

from stage import BINARY, CONTROL, World, eventually, kill, main, require, said

OLD = os.path.abspath(os.environ.get("ZONEDB_OLD", BINARY + "-0.1"))
GAME = 'import { t, table } from "zonedb";\nexport const player = table({ id: t.key() });\n'


def scene(stage):
    require(os.access(OLD, os.X_OK), f"there is no {OLD}: run known-bugs/build-0.1, or set ZONEDB_OLD")
    world = World(stage, binary=OLD).found(GAME, "1x1")
    folders = {port: stage.folder / f"{world.name}-{port}" for port in world.ports}
    world.stop()
    for folder in folders.values():
        shutil.copytree(folder, f"{folder}.copy")
    world.binary = None
    world.start_nodes()
    world.wait_whole()

    going = world.ports if CONTROL else world.ports[:1]
    for port in going:
        kill(world.nodes[port])
        shutil.rmtree(folders[port])
        os.rename(f"{folders[port]}.copy", folders[port])
    world.binary = OLD
    for port in going:
        # The node may be refused and stop at once, so nothing waits for it to listen.
        world.nodes[port] = world.spawn(
            "node", "--listen", f"127.0.0.1:{port}", "--machine", f"m{port}", "--data", folders[port], "--testing"
        )
    checks = []

    def is_whole():
        checks[:] = [stage.run("status", "--check", env=world.env, binary=it) for it in ([OLD] if CONTROL else [OLD, BINARY])]
        return any(check.returncode == 0 for check in checks)

    if eventually(is_whole, 20):
        return True, "`zonedb status --check` passes"
    return False, f"neither release's `zonedb status --check` passes: {said(checks[-1])[-150:]}"


main(scene)
