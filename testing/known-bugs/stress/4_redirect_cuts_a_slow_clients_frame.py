#!/usr/bin/env python3
"""A client on a slow link does not see its own teleport into another gateway's region, and downloads half a frame again and again.

No server fails. Two gateways take clients directly, with the default `--redirects on`. `--shortest-tick 72` gives them the pace of
any gateway with 300 active players. Players live in a camp and in a town, so that each gateway has a region, and one in the camp
watches the town. A TypeScript client knows only the camp's gateway, as a page does by default, and its link carries 100 kB a second.
It teleports to the town, where its view has 1 MB of rows that never change. That frame needs ten seconds. The gateway queues a
`Redirect` behind it, and cuts the socket after five. The client resumes there, and the same happens again.
There are three such clients, since one whose frame falls between its departure and its arrival is spared.

With --control the gateways have `--redirects off`. With --long the script waits until the client's token has expired.
"""

import json
import re
import shutil
import socket
import sys
import threading
import time

from launcher import Stage, World, eventually, fetch, is_ready, judge, require

GAME = """
import { call, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position() });
export const prop = table({ id: t.key(), at: t.position(), label: t.string() });
export const join = call(player, { at: t.point() }, (ctx, { at }) => { ctx.insert(player, { id: ctx.key, at }); });
export const go = call(player, { at: t.point() }, (ctx, { at }) => { ctx.update(player, ctx.key, { at }); });
export const build = call(player, {}, (ctx) => {
  const { at } = ctx.get(player, ctx.key);
  for (let i = 0; i < 5000; i++) ctx.insert(prop, { at: { x: at.x + (i % 20), y: at.y + i / 250 }, label: "".padEnd(180) });
});
export const board = query({}, (q) => q.from(player, prop).inside({ x: 700, y: 700 }, { x: 800, y: 800 }).orderBy("id").limit(3));
export const me = query({}, (q) => q.from(player).keys(q.caller));
export const view = query({}, (q) => q.from(player, prop).within(40).of(player, q.caller));
"""
PROGRAM = """
import { connect } from "./client/index.js";
const camp = { x: 50, y: 50 }, town = { x: 750, y: 750 };
const sleep = (seconds) => new Promise((done) => setTimeout(done, 1000 * seconds));
async function player(at, query, gateways = process.argv.slice(2)) {
  const db = await connect({ gateways, storage: null });
  await db.call("join", { at });
  const view = db.subscribe(query);
  await view.ready;
  return [db, view];
}
const residents = [];
for (let i = 0; i < 60; i++) residents.push(await (i % 2 ? player(camp, "view") : player(town, "me")));
await residents[0][0].call("build");
await residents[1][0].subscribe("board").ready; // So the camp's gateway mirrors the town too.
await sleep(10);
const travellers = [];
for (let i = 0; i < 3; i++) travellers.push(await player(camp, "view", [residents[1][0].gateway]));
await sleep(5);
let resets = 0;
for (const [db] of travellers) {
  db.on("reset", () => resets++);
  await db.call("go", { at: town });
  await sleep(0.1);
}
const began = Date.now(), seconds = () => Math.round((Date.now() - began) / 1000);
const isThere = () => travellers.every(([db, view]) => view.rows("player").get(db.me)?.at.x === town.x);
while (!isThere() && seconds() < PATIENCE) await sleep(0.2);
console.log(JSON.stringify({ isThere: isThere(), seconds: seconds(), resets }));
process.exit();
"""
BYTES_A_SECOND, PATIENCE = 100_000, 150 if "--long" in sys.argv else 40


class SlowLink:
    """A relay that carries BYTES_A_SECOND to each client. `totals` has the bytes of each connection that has ended."""

    def __init__(self, port, target):
        self.listener, self.target, self.totals = socket.create_server(("127.0.0.1", port)), target, []
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while client := self.listener.accept()[0]:
            server = socket.socket()
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
            if server.connect_ex(("127.0.0.1", self.target)) == 0:
                for way in (client, server, False), (server, client, True):
                    threading.Thread(target=self.carry, args=way, daemon=True).start()

    def carry(self, source, sink, is_slow):
        total = 0
        try:
            while data := source.recv(4096):
                sink.sendall(data)
                total += len(data)
                time.sleep(is_slow * len(data) / BYTES_A_SECOND)
        except OSError:
            pass
        self.totals += [total] * is_slow
        try:
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def fetch_client(stage, port, name="index.js"):
    if not (stage.folder / "client" / name).exists():
        stage.write(f"client/{name}", code := fetch(port, f"/zonedb/{name}")[1].decode())
        for other in re.findall(r'from\s*"\./([\w.-]+)"', code):
            fetch_client(stage, port, other)


def check():
    require(shutil.which("node"), "there is no Node")
    with Stage() as stage:
        world, links = World(stage).found(GAME, zones="8x8"), {}
        for _ in range(2):
            port, front, inner = (stage.ports.pop(0) for _ in range(3))
            url = f"ws://127.0.0.1:{front}"
            flags = ["--url", url, "--edge-listen", f"127.0.0.1:{inner}", "--threads", 1, "--shortest-tick", 72]
            world.serve("gateway", port, tuple(world.secrets), *flags, *["--redirects", "off"] * ("--control" in sys.argv))
            require(eventually(lambda: is_ready(port), 30), "a gateway is not ready")  # noqa: B023
            links[url] = SlowLink(front, port)
        stage.write("client/package.json", '{"type": "module"}')
        fetch_client(stage, port)
        stage.write("play.mjs", PROGRAM.replace("PATIENCE", str(PATIENCE)))
        done, said = stage.run("--experimental-websocket", "--no-warnings", "play.mjs", *links, binary="node", seconds=240)
        require(done, said)
        end = json.loads(said.splitlines()[-1])
        cut = [total // 1000 for link in links.values() for total in link.totals if 100_000 < total < 950_000]
        seen = f"{end['seconds']} s after three teleports were answered, {'all' if end['isThere'] else 'not all'} clients see theirs"
        return end["isThere"] and len(cut) <= 3, f"{seen}; {end['resets']} resets, and connections were cut after {cut} kB"


if __name__ == "__main__":
    judge(check)
