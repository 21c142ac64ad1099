"""Earlier and later releases, migrations that throw, and clusters that move."""

import json
import os
import shutil
import time

from stage import GAME, World, expect, expect_receipts, scene

from launcher import eventually, is_listening, is_ready, require

FIRST_GAME = GAME.partition("import { shared }")[0]


def migrating(game, fault="false"):
    game = game.replace("steps: t.u32(),", "steps: t.u32(), runs: t.u32().default(0),")
    return f"""{game}
import {{ migrate }} from "zonedb";
export const count = migrate(player, (old) => {{
  if ({fault}) throw new Error("spoilt");
  return {{ runs: (old.runs ?? 0) + 1, name: old.name + "+" }};
}});"""


def expect_migrated(world):
    players = world.rows("player")
    expect(players and all(row["name"] == "+" for row in players), f"after one migration the rows are {players}")


@scene("O13", "N11")
def folders_of_earlier_releases_open_and_migrate(stage):
    """The earlier nodes are killed in the midst of play. Each release's world is also restored from their folders."""
    require(releases := os.environ.get("ZONEDB_EARLIER", "").split(), "ZONEDB_EARLIER lists no earlier binaries")
    for n, binary in enumerate(releases):
        world = World(stage, f"old{n}-")
        world.binary = binary
        gateway = world.found(FIRST_GAME).serve("gateway", stage.ports.pop(0), ("secret", "admin-token", "jwt-secret"))
        require(eventually(lambda port=gateway: is_ready(port), 30), stage.said(gateway))
        with world.player(gateway, subprotocol="zonedb.v2.json, zonedb.v1.json").walk(100).walking() as player:
            time.sleep(0.5)
            world.kill(*world.nodes, gateway)
        copy = World(stage, f"copy{n}-").restore("--from-folders", *map(world.data, world.nodes))
        expect_receipts(player.receipts, copy.player(copy.gateway()), f"in a restore from the folders of {binary}")
        world.binary = stage.binary
        for port in world.nodes:
            world.restart(port)
        gateway = world.gateway()
        expect(world.becomes_whole(), f"the world of {binary} does not start: {world.tool('status')[1]}")
        require(*world.publish(migrating(FIRST_GAME)))
        expect_receipts(player.receipts, world.player(gateway), f"after the upgrade from {binary}")
        expect_migrated(world)
        world.kill(*world.servers)
        copy.kill(*copy.servers)


@scene("N5", "N11")
def an_upgrade_ticks_no_row_twice(stage):
    require(releases := os.environ.get("ZONEDB_EARLIER", "").split(), "ZONEDB_EARLIER lists no earlier binaries")
    game = GAME + 'import { everyRow } from "zonedb";\nexport const daily = everyRow(player, 86_400_000, (ctx) => '
    game += 'ctx.update(player, ctx.key, { name: ctx.get(player, ctx.key).name + Math.floor(ctx.now / 864e5) + " " }));'
    world = World(stage)
    world.binary = releases[-1]
    world.found().load_players(range(1, 201))
    require(*world.publish(game))
    require(eventually(lambda: all(row["name"] for row in world.rows("player")), 30), "the tick does not run")
    before = world.rows("player")
    world.back_up().kill()
    world.kill(*world.nodes)
    world.binary = stage.binary
    for port in world.nodes:
        world.restart(port)
    for each in world, World(stage, "copy").restore("--from", "backup"):
        expect(each.becomes_whole(), "the world does not start")
        time.sleep(3)
        expect(each.rows("player") == before, f"the rows of the world `{each.name}` have changed")


@scene("N36", "N37", "N38")
def a_migration_meets_a_rolling_upgrade(stage):
    """Only a debug build can play the next release."""
    require(debug := os.environ.get("ZONEDB_DEBUG"), "ZONEDB_DEBUG names no debug build")
    stage.binary, later = debug, {"ZONEDB_REHEARSE": "next"}
    world = World(stage).found()
    gateway, first = world.gateway(), world.status()["cluster_version"]
    world.load_players(range(100, 1100))

    def roll(port, env):
        world.servers[port].terminate()
        world.servers[port].wait(60)
        world.env = env
        world.restart(port)
        time.sleep(1)
        expect(world.becomes_whole(), f"a restart leaves the world broken: {world.tool('status')[1]}")

    player = world.player(gateway).walk(3)
    player.snapshot()
    with player.walking():
        roll(world.nodes[0], later)
        require(*world.publish(migrating(GAME)))
        roll(world.nodes[0], {})
        for port in world.nodes:
            roll(port, later)
        expect(not world.tool("finalize")[0], "`finalize` passes over an old gateway")
        expect(world.status()["cluster_version"] == first, "a refused `finalize` has raised the version")
    roll(gateway, later)
    world.back_up().terminate()
    with world.player(gateway).walking() as second:
        world.must("finalize")
    expect(world.status()["cluster_version"] == first + 1, "`finalize` has not raised the version")
    world.kill(old := world.nodes[0])
    before, world.env = world.files(old), {}
    world.restart(old)
    expect(world.servers[old].wait(30) == 1 and world.files(old) == before, "an old node runs, or changes its folder")
    expect_receipts(player.receipts | second.receipts, world.player(gateway), "after the upgrade")
    copy = World(stage, "copy", later).restore("--from", "backup")
    expect(copy.status()["cluster_version"] == first, "a restore has raised the version")
    expect([row["name"] for row in copy.rows("player")[1:]] == ["+"] * 1000, "a row was not migrated just once")
    expect(not player.mishaps(), f"the upgrade was noticed: {player.mishaps()[:5]}")


@scene("N35", "M1")
def a_migration_throws_and_is_mended_after_a_restore(stage):
    world = World(stage).found()
    gateway = world.gateway()
    world.load_players(range(1, 5001))
    require(*world.publish(migrating(GAME, "old.id === 7")))
    world.kill(world.nodes[0])
    world.restart(world.nodes[0])
    expect(eventually(lambda: "spoilt" in world.tool("status")[1], 60), "the status does not give the error")
    expect(
        world.player(gateway, 7).call("step", tag=1, to={"x": 1, "y": 1}, name="")["outcome"] == "rejected",
        "row 7 runs",
    )
    other = world.player(gateway, 8).call("step", tag=1, to={"x": 1, "y": 1}, name="+")
    expect(other["outcome"] == "committed", f"a sound row's call ends as {other}")
    expect(not world.tool("export", "out", "--rows-only")[0], "an export has a row that is not migrated")
    world.back_up().kill()
    for each in world, World(stage, "copy").restore("--from", "backup"):
        expect(
            eventually(lambda each=each: "spoilt" in each.tool("status")[1], 60),
            f"`{each.name}` does not give the error",
        )
        expect(not each.tool("status", "--check")[0], "the check passes")
        require(*each.publish(migrating(GAME)))
        expect(each.becomes_whole(), "the corrected migration does not end")
        expect_migrated(each)
        expect(len(each.rows("player")) == 5000, "rows are missing")


@scene("N41")
def a_cluster_moves_without_a_dead_machine(stage):
    world, moved = World(stage).found(), World(stage, "moved", nodes=2)
    gateway, moved.secrets = world.gateway(), world.secrets
    with world.player(gateway).walk().walking() as player:
        time.sleep(0.5)
        world.kill(*world.nodes, gateway)
    for old, new in zip(world.nodes, moved.nodes):
        shutil.copytree(world.data(old), moved.data(new))
        moved.must("adopt", "--no-disk-was-restored", moved.data(new), "--address", f"127.0.0.1:{new}")
    moved.start_nodes()
    require(eventually(lambda: all(map(is_listening, moved.nodes)), 30), "the nodes do not listen")
    expect(*moved.tool("stop-waiting", "--no-disk-was-restored", "m2"))
    expect_receipts(player.receipts, moved.player(moved.gateway()).walk(), "after the move")


@scene("N12")
def nodes_that_share_a_kernel_are_one_machine(stage):
    world = World(stage)
    for port in world.nodes:
        world.serve("node", port, ("secret", "admin-token"), "--data", world.data(port))
    require(eventually(lambda: all(map(is_listening, world.nodes)), 30), "the nodes do not listen")
    done, said = world.tool("found", "--zones", "2x2", "--zone-size", 100)
    expect(not done and "machine" in said, f"`found` says {json.dumps(said)}")
