"""What a publish refuses, what a game can see of its server, and `zonedb test`."""

import contextlib
import itertools
import json
import re
import time
from pathlib import Path

from launcher import eventually, require
from stage import GAME, World, expect, scene

GAMES = Path(__file__).resolve().parents[3] / "games"
MORE = GAME + 'import { everyZone, onAdmit, onZoneStart } from "zonedb";\n'


def expect_refusals(world, pairs):
    """Each pair is a faulty addition to the game and its nearest sound one, which shows that the fault is the cause."""
    for faulty, sound in pairs:
        world.stage.write("game/index.ts", MORE + faulty)
        expect(not world.tool("publish", "game", "--check")[0], f"a publish takes: {faulty}")
        world.stage.write("game/index.ts", MORE + sound)
        done, said = world.tool("publish", "game", "--check")
        expect(done, f"a publish refuses {sound}: {said}")


@scene("G14")
def a_publish_refuses_what_would_not_work(stage):
    world = World(stage).found()
    near = "export const near = query({ r: t.int(0, 9) }, (q, { r }) => q.from(player).within(%s).of(player, %s));"
    pairs = [(near % (radius, "q.caller"), near % ("r", "q.caller")) for radius in ("r * 2", "r ? 1 : 2", "r ?? 5")]
    pairs += [(near % ("r", "q.caller === 1 ? 2 : q.caller"), near % ("r", "q.caller"))]
    for hook in "everyZone(100, () => {})", "onZoneStart(() => {})", "onAdmit(player, () => {})":
        pairs.append((f"const hook = {hook};", f"export const hook = {hook};"))
    ban = "export const ban = call(player, {}, () => {})"
    expect_refusals(world, pairs + [(ban + '; ban.requires("gm");', ban + '.requires("gm");')])
    poke = "export const poke = call(player, { who: t.key() }, () => {})"
    require(world.publish(GAME + poke)[0] and world.publish(GAME)[0], "a call cannot come and go")
    expect_refusals(world, [(poke + '.addressedTo("who")', poke)])


@scene("G8")
def no_state_outlives_a_run_and_no_locale_shows(stage):
    world = World(stage, env={"TZ": "Asia/Tokyo", "LC_ALL": "de_DE.UTF-8"}).found()
    player = world.player(world.gateway())
    expect((told := player.call("clock")).get("value") in ("0 1234.5", "0 1,234.5"), f"the game sees {told}")
    keepers = {
        "let n = 0;": "++n",
        "const o = { n: 0 };": "++o.n",
        "const list = [];": "list.push(1)",
        "const set = new Set();": "set.add(set.size).size",
        "const next = (() => { let n = 0; return () => ++n; })();": "next()",
        "const re = /a/g;": '(re.test("aaaa"), re.lastIndex)',
        "const bytes = new Uint8Array(1);": "++bytes[0]",
        "const date = new Date(0);": "date.setTime(date.getTime() + 1)",
        "const turns = [1, 2, 3].values();": "turns.next().value",
        "// On a global.": "(globalThis.n = (globalThis.n ?? 0) + 1)",
        "// On a prototype.": "(Array.prototype.n = ([].n ?? 0) + 1)",
    }
    for n, (keeper, use) in enumerate(keepers.items()):
        if world.publish(f"{GAME}{keeper}\nexport const keep{n} = call(player, {{}}, () => {use});")[0]:
            require(eventually(lambda: player.call(f"keep{n}")["outcome"] != "refused", 20), "the call is unknown")
            answers = [player.call(f"keep{n}") for _ in range(3)]
            expect(len({answer.get("value") for answer in answers}) == 1, f"{keeper} keeps state: {answers}")


@scene("G15")
def imports_work_and_impure_packages_are_refused(stage):
    packages = {
        "modern": ({"exports": "./i.js", "type": "module"}, "export default () => 1000;"),
        "common": ({"main": "i.js"}, "module.exports = () => 10000;"),
        "counting": ({"module": "i.js"}, "let n = 0; export default () => ++n;"),
        "reading": ({"main": "i.js"}, 'const fs = require("fs"); module.exports = () => fs.readFileSync("x");'),
    }
    for name, (manifest, code) in packages.items():
        stage.write(f"node_modules/{name}/package.json", json.dumps({"name": name} | manifest))
        stage.write(f"node_modules/{name}/i.js", code)
    stage.write("game/a.ts", "export default 1 as number;")
    stage.write("outside/b.ts", "export default 10;")
    stage.write("game/c.json", "100")
    paths = dict(a="./a.js", b="../outside/b", c="./c.json", d="modern", e="common")
    game = GAME + "".join(f'import {name} from "{path}";\n' for name, path in paths.items())
    world = World(stage).found(game + "export const sum = call(player, {}, () => a + b + c + d() + e());")
    expect((told := world.player(world.gateway()).call("sum")).get("value") == 11111, f"the imports give {told}")
    using = 'import f from "%s"; export const use = call(player, {}, () => f());'
    expect_refusals(world, [(using % name, using % "modern") for name in ("counting", "reading")])


@scene("G16", "G17")
def the_tests_of_games_pass_and_fail_rightly(stage):
    require(stage.run("init", "fresh")[0], "`zonedb init` fails")
    for game in "fresh", *(path.parent for path in GAMES.glob("*/index.test.ts")):
        done, said = stage.run("test", game, seconds=600)
        expect(done, f"the tests of {game} fail: {said[-400:]}")
    stage.write("game/index.ts", GAME + "export const roll = call(player, {}, (ctx) => ctx.random() + ctx.now);")

    def test(body):
        head = 'import { assert, test } from "zonedb/test";\n'
        stage.write("game/a.test.ts", head + f'test("a", async (w) => {{ const p = await w.connect("a"); {body} }});')
        return stage.run("test", "game")

    require(test('await p.call("roll"); assert(true);')[0], "a sound test fails")
    faulty = ["throw new Error();", "assert.equal(1, 2);", 'assert(p.call("roll"));', "await new Promise(() => {});"]
    for body in faulty + ['assert.rejects(p.call("roll"), "x");', 'await p.call("price").catch(() => {});']:
        expect(not test(body)[0], f"a test passes with: {body}")
    rolls = [re.search(r"<[\d.]+>", test('throw new Error(`<${(await p.call("roll")).value}>`);')[1])[0] for _ in "ab"]
    expect(rolls[0] == rolls[1], f"two runs of a test differ: {rolls}")


@scene("D6")
def zones_read_shared_tables_whose_shard_is_stopped(stage):
    world = World(stage, nodes=7).found()
    stage.write("wares.json", '{"ware": [{"id": 1, "price": 7}]}')
    world.must("share", "wares.json")
    gateway = world.gateway()
    expect(
        (told := world.player(gateway).call("haggle"))["outcome"] == "rejected", f"a zone's write is answered {told}"
    )
    homes = {key: world.player(gateway, key).call("price")["shard"] for key in range(1, 17)}
    status = json.loads(world.must("status", "--json"))
    group = lambda shard: {shard["writer"], *shard["followers"]}
    spared = lambda pair: {zone["shard"] for zone in status["zones"] if not set(pair) <= group(zone)}
    pair = max(itertools.combinations(group(status["shared"]), 2), key=lambda pair: len(spared(pair)))
    require(spared(pair) & set(homes.values()), "every zone shares two nodes with the shared shard")
    world.kill(*(int(node["address"].rpartition(":")[2]) for node in status["nodes"] if node["id"] in pair))
    time.sleep(12)  # Beyond the ten seconds for which servers trust what they last heard.
    for key, home in homes.items():
        if home in spared(pair):
            expect((told := world.player(gateway, key).call("price")).get("value") == 7, f"zone {home} answers {told}")


@scene("N25", "N26", "N27")
def limits_hold_and_nothing_is_ignored(stage):
    game = (
        MORE
        + """import { onConnect, onDisconnect } from "zonedb";
export const mark = table({ id: t.key(), at: t.position(), who: t.key() });
export const hello = onConnect(player, (ctx) => { while (ctx.key === 2) {} });
export const bye = onDisconnect(player, (ctx) => { ctx.insert(mark, { at: ctx.zone.centre, who: ctx.key }); });
export const page = call(player, { after: t.key().optional() }, (ctx, { after }) =>
  ctx.ownedBy(receipt, ctx.key, { limit: 7, after }).map((row) => row.id));
export const roll = call(player, {}, (ctx) => ctx.random(1, 6));
export const local = call(player, {}, () => (1).toLocaleString("de"));
"""
    )
    world = World(stage).found()
    extra = "export const extra = table({ id: t.key(), %s });"
    columns = "a: t.string(1, 16)", "a: t.u8(), a: t.u8()", "a: t.u8().default(1).default(2)"
    expect_refusals(world, [(extra % faulty, extra % "a: t.u8()") for faulty in columns])
    require(*world.publish(game))
    gateway = world.gateway()
    player, swamped, keys = world.player(gateway).walk(), world.player(gateway, 2), []
    with contextlib.suppress(OSError):
        swamped.step()
        swamped.wait(lambda message: message["type"] == "goodbye")
    expect(swamped.heard[-1].get("error", {}).get("code") == "limit", f"its player is told {swamped.heard[-1]}")
    while page := player.call("page", after=keys[-1] if keys else None)["value"]:
        expect(len(page) <= 7 and len(keys := keys + page) < 99, f"a page is {page}")
    expect(keys == [row["id"] for row in world.rows("receipt")], f"the pages add up to {keys}")
    for name in "roll", "local":
        expect(player.call(name)["outcome"] == "rejected", f"`{name}` has ignored an argument")
    player.socket.close()
    require(eventually(lambda: world.rows("mark"), 40), "`onDisconnect` does not run")
    expect([row["who"] for row in world.rows("mark")] == [1], "`onDisconnect` has run without `onConnect`")
