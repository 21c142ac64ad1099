"""The changelog's upgrade with a stop, from the last release, while that release's client library plays on."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from clients import download
from stage import World, expect, expect_receipts, scene

from launcher import Stage, eventually, is_listening, jwt, require

NODE = "--experimental-websocket", "--no-warnings"
BOTS = """
name = "upgrade"
seed = 1
duration = 120
world = { grid = [4, 4], zone_size = 128 }
cluster = { machines = 5, gateways = 2 }
rows = [{ kind = "npc", count = 500, area = [0, 0, 4, 4] }, { kind = "item", count = 5000, area = [0, 0, 4, 4] }]

[[group]]
name = "players"
count = 600
area = [0, 0, 4, 4]
speed = 10
roam = 100
items = 3
calls = [
  { call = "move", rate = 3 },
  { call = "attack", rate = 0.3 },
  { call = "say", rate = 0.1 },
  { call = "pick_up", rate = 0.2 },
  { call = "drop", rate = 0.2 },
  { call = "give", rate = 0.2, to = "players" },
]
queries = [{ query = "view", radius = 30, nearest = 40 }, { query = "inventory" }]
"""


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
    # Each step carries all its player's receipts over a border, so quicker steps would overload the zones.
    players = stage.spawn("players", ["node", *NODE, "clients.mjs", urls, *tokens], {"LONGEST_PAUSE": "600"})
    require(eventually(lambda: "playing" in stage.said("players"), 60), stage.said("players"))
    agent, loaded = world.back_up(), lambda each: [row for row in each.rows("player") if 1000 <= row["id"] < 51_000]
    before = loaded(world)
    with world.player(gateways[0], 100).walk(50).walking() as walker:
        time.sleep(5)
        agent.terminate()
        agent.wait(60)
        stop(world)

    stopped = time.time()
    for port in world.nodes:
        shutil.copytree(world.data(port), world.data(port).with_suffix(".copy"))
    world.binary = stage.binary
    for port in [*world.nodes, *gateways, *edges]:
        world.restart(port)
    expect(world.becomes_whole(), f"the upgraded world does not start: {world.tool('status')[1]}")
    print(f"The world was whole {time.time() - stopped:.1f} s after the stop.")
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
        world.must("adopt", world.data(port), "--address", f"127.0.0.1:{port}")
    for port in [*world.nodes, *gateways]:
        world.restart(port)
    expect(world.becomes_whole(), f"the copies do not start under the last release: {world.tool('status')[1]}")
    expect_receipts(walker.receipts, world.player(world.gateway(), 100), "after going back")


def replay(lines: list[dict]) -> dict:
    """The rows that each shard holds after these pictures and transactions."""
    rows: dict[tuple, dict] = {}
    for line in lines:
        changes = [line["row"] | {"op": "insert"}] if "row" in line and "to" not in line else line.get("changes", [])
        for change in changes:
            row = line["shard"], change["table"], change["key"]
            if change["op"] in ("insert", "arrive", "update"):
                rows[row] = rows.get(row, {}) | change["columns"]
            elif change["op"] in ("delete", "depart"):
                rows.pop(row, None)
    return rows


@scene("U1", "U4")
def the_last_releases_driftmere_and_bots_meet_the_upgrade(stage: Stage) -> None:
    """Its `zonedb-bench` must be beside its `zonedb`. That publishes its own Driftmere, and plays with its Rust client."""
    require(releases := os.environ.get("ZONEDB_EARLIER", "").split(), "ZONEDB_EARLIER lists no earlier binaries")
    world, bench = World(stage), Path(releases[-1]).with_name("zonedb-bench")
    world.binary, env = releases[-1], world.environment("admin-token", "jwt-secret")
    stage.write("bots.toml", BOTS)
    world.start_nodes()
    require(eventually(lambda: all(map(is_listening, world.nodes)), 30), "the nodes do not listen")
    gateways = [world.serve("gateway", stage.ports.pop(0), tuple(world.secrets), "--threads", 1) for _ in range(2)]
    require(*stage.run("set-up", "bots.toml", binary=bench, env=env))
    with open(stage.folder / "followed.jsonl", "w") as file:
        command = [world.binary, "log", "--picture", "--follow"]
        stage.processes.append(follower := subprocess.Popen(command, env=stage.env | env, stdout=file))
    start = int(time.time()) + 20
    bots = stage.spawn("bots", [bench, "part", "bots.toml", "--part", "1/1", "--start-at", start, "--result", "r"], env)
    time.sleep(start + 15 - time.time())
    require(bots.poll() is None, stage.said("bots"))
    stop(world)
    follower.kill()

    world.binary = stage.binary
    for port in [*world.nodes, *gateways]:
        world.restart(port)
    expect(world.becomes_whole(), f"the upgraded world does not start: {world.tool('status')[1]}")
    time.sleep(10)
    bots.kill()
    time.sleep(12)  # The last lines of chat fade, and the last gifts arrive.
    read = lambda text: [json.loads(line) for line in text.split("\n")[:-1]]
    log = lambda *words: read(world.tool("log", *words, errors=subprocess.DEVNULL)[1])
    old, new = read((stage.folder / "followed.jsonl").read_text()), []
    for shard, last in {line["shard"]: line for line in old if "position" in line}.items():
        first, *later = log(shard, "--after", last["position"] - 1)
        expect(first["changes"] == last["changes"], f"the last release had {last}, and this one has {first}")
        new += later
    rows = replay(log("--picture"))
    expect(rows == replay(old + new), "the rows are not what the two releases' logs add up to")
    gold = sum(row["gold"] for (_, table, _), row in rows.items() if table == "player")
    expect(gold == 600 * 1000, f"the players have {gold} gold")
    calls = [sum("committed" in line.get("cause", {}) for line in lines) for lines in (old, new)]
    print(f"{calls[0]:,} calls committed before the upgrade and {calls[1]:,} after it, on {len(rows):,} rows.")
    expect(min(calls) > 1000, f"the bots did not play on: {stage.said('bots')[-600:]}")
