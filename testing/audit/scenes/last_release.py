"""The changelog's upgrade with a stop, from the last release, while that release's client library plays on."""

import json
import os
import shutil
import time
from pathlib import Path

from clients import download
from stage import World, expect, expect_receipts, scene

from launcher import Stage, eventually, jwt, require

NODE = "--experimental-websocket", "--no-warnings"


def stop(world: World) -> None:
    """Stops the edges, the gateways and then the nodes, as systemd does."""
    for role in "edge", "gateway", "node":
        servers = [server for port, server in world.servers.items() if world.commands[port][0][0] == role]
        for server in servers:
            server.terminate()
        for server in servers:
            server.wait(60)


def visit(stage: Stage, client: str, port: int) -> list[int]:
    done, said = stage.run(*NODE, "guest.mjs", client, f"ws://127.0.0.1:{port}", "guest.json", binary="node")
    expect(done, f"a stored guest cannot play with `{client}`: {said}")
    return json.loads(said)


@scene("U1", "U2", "U3")
def a_world_of_the_last_release_is_upgraded_under_load(stage: Stage) -> None:
    require(releases := os.environ.get("ZONEDB_EARLIER", "").split(), "ZONEDB_EARLIER lists no earlier binaries")
    world = World(stage)
    world.binary = releases[-1]
    world.found().load_players(range(1000, 51_000))
    gateways, edges = [world.gateway(), world.gateway()], [world.edge(), world.edge()]
    download(stage, gateways[0])
    stage.write("client/package.json", '{"type": "module"}')
    for name in "clients.mjs", "guest.mjs":
        shutil.copy(Path(__file__).with_name(name), stage.folder)
    guest, steps = visit(stage, "client", edges[0])
    tokens = [jwt(key, world.secrets["jwt-secret"]) for key in range(1, 31)]
    urls = ",".join(f"ws://127.0.0.1:{port}" for port in edges)
    players = stage.spawn("players", ["node", *NODE, "clients.mjs", urls, *tokens])
    require(eventually(lambda: "playing" in stage.said("players"), 60), stage.said("players"))
    agent, loaded = world.back_up(), lambda each: [row for row in each.rows("player") if 1000 <= row["id"] < 51_000]
    before = loaded(world)
    with world.player(gateways[0], 100).walk(50).walking() as walker:
        time.sleep(5)
        agent.terminate()
        agent.wait(60)
        stop(world)

    for port in world.nodes:
        shutil.copytree(world.data(port), world.data(port).with_suffix(".copy"))
    world.binary = stage.binary
    for port in [*world.nodes, *gateways, *edges]:
        world.restart(port)
    expect(world.becomes_whole(), f"the upgraded world does not start: {world.tool('status')[1]}")
    agent = world.back_up()
    expect(world.status()["cluster_version"] == 3, "the cluster has not got version 3")
    expect(loaded(world) == before and len(before) == 50_000, "the loaded rows have changed")
    expect_receipts(walker.receipts, world.player(gateways[1], 100), "after the upgrade")
    expect(visit(stage, "client", edges[1]) == [guest, steps + 1], "the old library has lost its stored guest")
    (stage.folder / "client").rename(stage.folder / "old")
    download(stage, gateways[0])
    stage.write("client/package.json", '{"type": "module"}')
    expect(visit(stage, "client", edges[0]) == [guest, steps + 2], "the new library has lost the old one's guest")
    expect(visit(stage, "old", edges[0]) == [guest, steps + 3], "the old library cannot read the new one's storage")
    time.sleep(5)
    players.stdin.close()
    expect(eventually(lambda: players.poll() is not None, 120), f"the old library hangs: {stage.said('players')}")
    expect(players.returncode == 0, stage.said("players"))
    print(stage.said("players").splitlines()[-1])

    agent.terminate()
    agent.wait(60)
    world.back_up().kill()
    expect(*world.tool("backup", "verify", "--from", "backup"))
    restored = World(stage, "restored").restore("--from", "backup", "--copy")
    expect(restored.rows("receipt") == world.rows("receipt"), "the continued backup restores other rows")

    stop(world)
    world.binary = releases[-1]
    for port in world.nodes:
        shutil.rmtree(world.data(port))
        world.data(port).with_suffix(".copy").rename(world.data(port))
    for port in [*world.nodes, *gateways]:
        world.restart(port)
    expect(world.becomes_whole(), f"the copies do not start under the last release: {world.tool('status')[1]}")
    expect_receipts(walker.receipts, world.player(world.gateway(), 100), "after going back")
