#!/usr/bin/env python3
"""Measures how long zones stop when the writer of a very large one changes, under load. It takes about 12 GB of memory.

Three nodes and a gateway run as processes. A fifth of the rows are trees with a daily timer each, a fifth are props with an
indexed name, and the rest are items, 200 to a chest. Each of four zones has players who step twenty times a second.
"""

import argparse
import contextlib
import json
import multiprocessing
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from launcher import Stage, WebSocket, World, eventually, judge, jwt, now, require

GAME = """
import { call, handler, t, table } from "zonedb";
const DAY = 86400000;
export const player = table({ id: t.key(), at: t.position(), steps: t.u32().default(0), chest: t.key().optional() });
export const tree = table({ id: t.key(), at: t.position(), isGrown: t.bool().default(false) });
export const prop = table({ id: t.key(), at: t.position(), name: t.string().indexed() });
export const chest = table({ id: t.key(), at: t.position() });
export const item = table({ id: t.key(), at: t.owner(chest), name: t.string() });
export const join = call(player, { at: t.point() }, (ctx, { at }) => { ctx.insert(player, { id: ctx.key, at }); });
export const step = call(player, {}, (ctx) => ctx.update(player, ctx.key, { steps: ctx.get(player, ctx.key).steps + 1 }));
export const open = call(player, {}, (ctx) => ctx.ownedBy(item, ctx.get(player, 1).chest).length);
export const seek = call(player, {}, (ctx) => ctx.find(prop, "name", "prop 5", { limit: 1 }).length);
export const grow = handler({}, (ctx) => ctx.update(tree, ctx.key, { isGrown: true }));
export const plant = call(player, { lot: t.u32() }, (ctx, { lot }) => {
  const at = () => ({ x: ctx.random() * 99, y: ctx.random() * 99 });
  for (let n = 0; n < 200; n++) {
    ctx.setInterval(tree, ctx.insert(tree, { at: at() }), grow, Math.floor(DAY + ctx.random() * DAY));
    ctx.insert(prop, { at: at(), name: `prop ${lot * 200 + n}` });
  }
  for (let count = 0; count < 3; count++) {
    const id = ctx.insert(chest, { at: at() });
    ctx.update(player, ctx.key, { chest: id });
    for (let n = 0; n < 200; n++) ctx.insert(item, { at: { owner: id }, name: `a rusty sword, number ${n}` });
  }
});
"""
ROWS_PER_LOT, PLANTERS, PLAYERS_PER_ZONE = 1000, 16, 50


class Player(WebSocket):
    def __init__(self, port: int, secret: str, key: int, zone: int) -> None:
        super().__init__(port, seconds=20)
        self.number = 0
        self.send(json.dumps({"type": "hello", "credential": jwt(key, secret)}).encode())
        self.must("join", at={"x": zone % 2 * 100 + 50, "y": zone // 2 * 100 + 50})

    def commits(self, name: str, **args: object) -> bool:
        self.number += 1
        self.send(json.dumps({"type": "call", "number": self.number, "name": name, "args": args}).encode())
        while True:
            if not (data := self.receive(now() + 3)):
                self.send(b'{"type":"ping"}')
            elif (message := json.loads(data))["type"] == "answer":
                require(message["outcome"] != "rejected", f"{name}: {message}")
                return message["outcome"] == "committed"

    def must(self, name: str, **args: object) -> None:
        while not self.commits(name, **args):
            time.sleep(0.1)


def play(port: int, secret: str, zone: int, is_over, results) -> None:
    """Gives `results` the times at which each kind of call has committed in one zone."""
    commits: dict[str, list[float]] = {}

    def repeat(key: int, name: str) -> None:
        player = Player(port, secret, key, zone)
        times = commits.setdefault(name if zone == 0 else f"zone {zone}", [])
        with contextlib.suppress(OSError):
            while not is_over.is_set():
                began = now()
                if player.commits(name):
                    times.append(now())
                time.sleep(max(0, began + 0.05 - now()))

    names = ["step"] * PLAYERS_PER_ZONE + ["open", "seek"] * (zone == 0)
    threads = [threading.Thread(target=repeat, args=(1000 * (zone + 1) + n, it)) for n, it in enumerate(names)]
    for step in threading.Thread.start, threading.Thread.join:
        list(map(step, threads))
    results.put(commits)


def writer_of_first_zone(world: World) -> int:
    status = world.status()
    return next(int(it["address"].split(":")[1]) for it in status["nodes"] if it["id"] == status["zones"][0]["writer"])


def check() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--crashes", type=int, default=3)
    options = parser.parse_args()
    with Stage() as stage:
        world = World(stage).found(GAME, founding=("--retention", 10))
        port, secret = world.gateway(), world.secrets["jwt-secret"]

        def plant(planter: int) -> None:
            player = Player(port, secret, planter + 1, 0)
            for lot in range(planter, options.rows // ROWS_PER_LOT, PLANTERS):
                player.must("plant", lot=lot)

        with ThreadPoolExecutor(PLANTERS) as pool:
            list(pool.map(plant, range(PLANTERS)))
        is_over, results = multiprocessing.Event(), multiprocessing.Queue()
        for zone in range(4):
            multiprocessing.Process(target=play, args=(port, secret, zone, is_over, results), daemon=True).start()
        time.sleep(30)
        phases = []

        def phase(name: str, act, *args: object) -> None:
            began = now()
            act(*args)
            time.sleep(15)
            phases.append((name, began, now()))

        def come_back(node: int) -> None:
            world.restart(node)
            require(eventually(lambda: world.tool("status", "--check")[0], 120), "the cluster does not become whole")

        phase("no fault", lambda: None)
        for _ in range(options.crashes):
            phase("crash of the writer", world.kill, node := writer_of_first_zone(world))
            phase("its return", come_back, node)
        phase("orderly stop", world.servers[node := writer_of_first_zone(world)].terminate)
        world.kill(node)
        shutil.rmtree(world.data(node))
        phase("return, disk empty", come_back, node)
        is_over.set()
        commits = {name: sorted(times) for _ in range(4) for name, times in results.get(timeout=60).items()}

    print(f"{'Longest gap, in s':20} {'step':>6} {'open':>6} {'seek':>6} {'others':>7} {'calls/s':>8}")
    own = others = 0.0
    for name, began, ended in phases:
        within = {kind: [it for it in times if began < it < ended] for kind, times in commits.items()}
        gaps = {kind: max(b - a for a, b in pairwise([began, *times, ended])) for kind, times in within.items()}
        elsewhere = max(gaps[f"zone {zone}"] for zone in (1, 2, 3))
        rate = sum(map(len, within.values())) / (ended - began)
        print(f"{name:20} {gaps['step']:6.2f} {gaps['open']:6.2f} {gaps['seek']:6.2f} {elsewhere:7.2f} {rate:8.0f}")
        own, others = max(own, gaps["step"]), max(others, elsewhere)
    return own <= 3 and others <= 0.5, f"the large zone stopped for at most {own:.2f} s, and others for {others:.2f} s"


if __name__ == "__main__":
    judge(check)
