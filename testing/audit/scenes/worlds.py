"""Rooms, owners and steps that wait, and the commands that read or move a whole world."""

import json
import time

from stage import GAME, World, expect, scene

from launcher import Stage, eventually, require

ROOMS = """
import { call, handler, onEvict, query, room, t, table } from "zonedb";
export const den = room({ id: t.key() }).size(50, 50);
export const player = table({ id: t.key(), at: t.position().orIn(den) });
export const market = table({ id: t.key() });
export const item = table({ id: t.key(), at: t.owner(player, market), rung: t.u32().default(0) });
export const evicted = onEvict(player, (ctx) => ctx.update(player, ctx.key, { at: { x: 1, y: 1 } }));
export const ring = handler({}, (ctx) => ctx.update(item, ctx.key, { rung: ctx.get(item, ctx.key).rung + 1 }));
export const forge = call(player, { ms: t.u32() }, (ctx, { ms }) => {
  const key = ctx.insert(item, { at: { owner: ctx.key, table: player } });
  ctx.setTimer(item, key, ring, ms);
  return key;
});
export const list = call(player, { item: t.key(), at: t.key() }, (ctx, a) => {
  ctx.update(item, a.item, { at: { owner: a.at, table: market } });
});
export const bag = query({}, (q) => q.from(item).ownedBy(player, q.caller));
"""
THROWING = """
import { handler } from "zonedb";
export const spill = call(player, {}, () => { throw new Error("a secret"); });
export const ring = handler({}, (ctx) => {
  ctx.insert(receipt, { at: { owner: ctx.key }, tag: 7, step: 0 });
  if (FAULT) throw new Error("a secret");
});
export const wind = call(player, {}, (ctx) => ctx.setTimer(player, ctx.key, ring, 0));
"""


def load_den(world: World, with_den: bool = True) -> tuple[bool, str]:
    """The players come first in the file, and their room last."""
    rows = [("player", {"id": key, "at": {"table": "den", "in": 9, "x": 5, "y": 5}}) for key in range(1, 2001)]
    rows += [("den", {"id": 9})] * with_den
    lines = "".join(json.dumps({"table": table, "row": row}) + "\n" for table, row in rows)
    world.stage.write(name := f"den{with_den}.jsonl", lines)
    return world.tool("load", name)


@scene("RM5", "G18", "O21")
def a_world_with_rooms_owners_and_timers_is_loaded_and_moved(stage: Stage) -> None:
    world = World(stage).found(ROOMS)
    expect(not world.publish(ROOMS.replace("size(50, 50)", "size(50, 49)"))[0], "a publish shrinks a room")
    expect(not load_den(world, False)[0] and not world.rows("player"), "a load takes rows whose room does not exist")
    expect(*load_den(world))
    player = world.player(gateway := world.gateway())
    keys = [player.call("forge", ms=15_000)["value"] for _ in range(8)]
    for n, key in enumerate(keys[:6]):
        require(player.call("list", item=key, at=n + 1)["outcome"] == "committed", "an item cannot be listed")
    player.say(type="subscribe", id=1, query="bag")
    bag = {op["key"] for op in player.wait(lambda message: message.get("sections"))["sections"][0]["ops"]}
    expect(bag == set(keys[6:]), f"player 1's bag has {bag}, and market 1 has {keys[0]}")
    world.kill(gateway)
    require(*world.publish(ROOMS, "--pause"))
    world.must("export", "moved")
    require(not any(row["rung"] for row in world.rows("item")), "the timers have fired before the move")

    moved = World(stage, "moved")
    moved.start_nodes()
    require(eventually(lambda: moved.tool("found", "--zones", "3x3", "--zone-size", 100)[0], 30), "no new world")
    require(*moved.publish(ROOMS, "--for-load"))
    for path in sorted((stage.folder / "moved").glob("*.jsonl")):
        expect(*moved.tool("load", path))
    require(*moved.publish(ROOMS))
    expect(eventually(lambda: all(row["rung"] for row in moved.rows("item")), 60), "a timer is lost")
    time.sleep(2)
    expect(moved.rows("item") == [row | {"rung": 1} for row in world.rows("item")], "the items have changed")
    players = moved.rows("player")
    expect(len(players) == 2000 and all(row["at"].get("in") == 9 for row in players), "a player has left its room")


@scene("G19", "G20")
def a_timer_that_throws_waits_for_a_fix(stage: Stage) -> None:
    world = World(stage).found(GAME + THROWING.replace("FAULT", "true"))
    player = world.player(world.gateway()).walk(1)
    answer = player.call("spill")
    expect(answer["outcome"] == "rejected" and "secret" not in answer["reason"], f"the player is told {answer}")
    require(player.call("wind")["outcome"] == "committed", "the timer is not set")
    expect(eventually(lambda: "ring" in world.tool("status")[1], 30), "the status does not list the timer")
    player.walk(5)
    world.kill(*world.nodes)
    for port in world.nodes:
        world.restart(port)
    require(eventually(lambda: world.publish(GAME + THROWING.replace("FAULT", "false"))[0], 60), "no publish")
    rung = lambda: sum(row["tag"] == 7 for row in world.rows("receipt"))
    expect(eventually(rung, 60) and not time.sleep(2) and rung() == 1, f"the timer has fired {rung()} times")


@scene("O19", "O20")
def sql_and_the_backups_log_have_every_step(stage: Stage) -> None:
    world = World(stage).found()
    gateway, agent = world.gateway(), world.back_up()
    query = "select sum(steps) steps, count(*) players, (select count(*) from receipt) receipts from player"
    with world.player(gateway, 1).walk(1).walking() as one, world.player(gateway, 2).walk(1).walking() as other:
        for port in world.nodes * 2:
            answered = len(one.receipts) + len(other.receipts)
            world.kill(port)
            cut = json.loads(world.must("sql", "--format", "json", query).splitlines()[-1])
            expect(
                cut["players"] == 2 and cut["steps"] == cut["receipts"] >= answered, f"{cut}, after {answered} steps"
            )
            world.restart(port)
            require(world.becomes_whole(), "the cluster does not become whole")
    agent.terminate()
    agent.wait(60)
    world.back_up().kill()
    lines = (json.loads(line) for line in world.must("log", "--from", "backup").splitlines() if line.startswith("{"))
    changes = (change for line in lines for change in line["changes"] if change["table"] == "receipt")
    tags = sorted(change["columns"]["tag"] for change in changes if change["op"] == "insert")
    expect(tags == sorted(row["tag"] for row in world.rows("receipt")), "the backup's log has other receipts")


@scene("H7", "O22")
def commands_that_can_lose_data_must_be_told_to(stage: Stage) -> None:
    world = World(stage).found()
    stage.write("wares.json", json.dumps({"ware": [{"id": 1, "price": 5}]}))
    world.must("share", "wares.json")
    stage.write("wares.json", json.dumps({"ware": []}))
    expect(not world.tool("share", "wares.json")[0], "a share empties a table unasked")
    stage.write("mine/player.jsonl", "mine")
    done, _ = world.tool("export", "mine")
    expect(not done and (stage.folder / "mine/player.jsonl").read_text() == "mine", "an export overwrites a file")
    world.kill(node := world.nodes[0])
    before = world.files(node)
    for words in ["stop-waiting", "m0"], ["adopt", world.data(node), "--address", f"127.0.0.1:{node}"]:
        done, said = world.tool(*words)
        expect(not done and "--no-disk-was-restored" in said and world.files(node) == before, f"{words[0]}: {said}")
