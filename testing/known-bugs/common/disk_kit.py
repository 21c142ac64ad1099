"""What the scripts in this folder share: a cluster whose nodes have ids, and a player who counts."""

import itertools
import json
import shutil
import signal
import subprocess
import sys
import time

from launcher import (
    WebSocket,
    eventually,
    is_listening,
    is_ready,
    jwt,
    now,
    require,
    secrets_of,
)

CONTROL = "--control" in sys.argv

GAME = """
import { call, t, table } from "zonedb";

export const player = table({ id: t.key(), at: t.position(), n: t.u32(), tag: t.u32(), pad: t.string() });

export const count = call(player, { tag: t.u32(), to: t.point(), pad: t.u32() }, (ctx, { tag, to, pad }) => {
  const old = ctx.get(player, ctx.key);
  const row = { at: to, n: (old?.n ?? 0) + 1, tag, pad: String(tag % 10).repeat(pad) };
  const before = old?.tag ?? 0;
  if (old) ctx.update(player, ctx.key, row);
  else ctx.insert(player, { id: ctx.key, ...row });
  return `${row.n} ${before}`;
});

export const rock = table({ id: t.key(), at: t.position(), pad: t.string() });

export const fill = call(player, { at: t.point(), megabytes: t.u32() }, (ctx, { at, megabytes }) => {
  const pad = "r".repeat(50000);
  for (let n = 0; n < 21 * megabytes; n++) ctx.insert(rock, { at, pad });
});
"""

TIMER_GAME = """
import { call, handler, t, table } from "zonedb";

export const player = table({ id: t.key(), at: t.position(), rang: t.bool() });
export const ring = handler({}, (ctx) => void ctx.update(player, ctx.key, { rang: true }));
export const wind = call(player, { at: t.point() }, (ctx, { at }) => {
  ctx.insert(player, { id: ctx.key, at, rang: false });
  ctx.setTimer(player, ctx.key, ring, 10 * 3600 * 1000, {});
});
export const look = call(player, {}, (ctx) => `${ctx.now} ${ctx.get(player, ctx.key)?.rang}`);
"""


class Cluster:
    """Nodes are known by their ids, from 1. Node N is on the machine `mN`, and has the folder `nodeN`."""

    def __init__(self, stage, *flags):
        self.stage, self.flags, self.secrets = stage, flags, secrets_of("live")
        self.ports, self.processes, self.machines, self.own_flags = {}, {}, {}, {}

    def folder(self, node):
        return self.stage.folder / f"node{node}"

    def address(self, node):
        return f"127.0.0.1:{self.ports[node]}"

    def environment(self, *kinds):
        secrets = {f"ZONEDB_{kind.upper().replace('-', '_')}": self.secrets[kind] for kind in kinds}
        return secrets | {"ZONEDB_JOIN": ",".join(map(self.address, self.ports))}

    def add(self, machine=None, flags=()):
        node = max(self.machines, default=0) + 1
        self.ports[node], self.machines[node] = self.stage.ports.pop(0), machine or f"m{node}"
        self.own_flags[node] = flags
        return node

    def start(self, *nodes, env=()):
        for node in nodes:
            words = ["node", "--testing", "--id", node, "--listen", self.address(node), "--data", self.folder(node)]
            words += ["--machine", self.machines[node], *self.flags, *self.own_flags[node]]
            environment = self.environment("secret", "admin-token") | dict(env)
            self.processes[node] = self.stage.spawn(f"node{node}", [self.stage.binary, *words], environment)

    def kill(self, *nodes):
        for node in nodes:
            self.processes[node].kill()
        for node in nodes:
            self.processes.pop(node).wait()

    def stop(self, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal.SIGTERM)
        for node in nodes:
            self.processes[node].wait(60)
            del self.processes[node]

    def wipe(self, node):
        shutil.rmtree(self.folder(node))

    def switch(self, node, line):
        self.processes[node].stdin.write(line.encode() + b"\n")
        self.processes[node].stdin.flush()

    def tool(self, *words, **options):
        return self.stage.run(*words, env=self.environment("admin-token"), **options)

    def must(self, *words):
        done, said = self.tool(*words)
        require(done, f"{words[0]}: {said}")
        return said

    def status(self):
        return json.loads(self.tool("status", "--json", errors=subprocess.DEVNULL)[1])

    def trouble(self):
        """What `zonedb status --check` fails for, or None."""
        done, said = self.tool("status", "--check")
        return None if done else said.strip().splitlines()[-1]

    def becomes_whole(self, seconds=60):
        return eventually(lambda: not self.trouble() or time.sleep(0.2), seconds)

    def found(self, nodes=3, *founding, game=GAME, zones="2x2"):
        for _ in range(nodes):
            self.add()
        self.start(*self.ports)
        require(eventually(lambda: all(map(is_listening, self.ports.values())), 30), "the nodes do not listen")
        self.must("found", "--zones", zones, "--zone-size", 100, *founding)
        self.stage.write("game/index.ts", game)
        self.must("publish", "game")
        self.door = self.stage.ports.pop(0)
        self.start_gateway()
        require(eventually(lambda: is_ready(self.door), 30), "the gateway is not ready")
        require(self.becomes_whole(), "the new cluster does not become whole")
        return self

    def start_gateway(self):
        words = ["gateway", "--testing", "--listen", f"127.0.0.1:{self.door}", "--threads", 1, "--redirects", "off"]
        environment = self.environment("secret", "admin-token", "jwt-secret")
        self.gateway = self.stage.spawn("gateway", [self.stage.binary, *words], environment)

    def player(self, key, **claims):
        return Player(self.door, jwt(key, self.secrets["jwt-secret"], **claims))


class Player(WebSocket):
    def __init__(self, port, credential):
        super().__init__(port, seconds=20)
        self.number = 0
        self.say(type="hello", credential=credential)
        first = self.wait(lambda message: message["type"] in ("welcome", "goodbye"), 20)
        if not first or first["type"] != "welcome":
            raise ConnectionError(f"not welcome: {first}")

    def say(self, **message):
        self.send(json.dumps(message).encode())

    def wait(self, is_wanted, seconds):
        deadline = now() + seconds
        while message := self.receive(deadline):
            if is_wanted(message := json.loads(message)):
                return message
        return None

    def call(self, name, seconds=40, **args):
        self.number += 1
        self.say(type="call", number=self.number, name=name, args=args, settled_below=self.number)
        answer = self.wait(lambda it: it["type"] == "answer" and it["number"] == self.number, seconds)
        return answer or {"outcome": "unanswered"}

    def count(self, x=50, y=50, pad=0, tag=None, seconds=40):
        return self.call("count", seconds, tag=tag or self.number + 1, to={"x": x, "y": y}, pad=pad)

    def count_until_committed(self, seconds=60, **where):
        """The answer of the first call that commits, or None."""
        deadline = now() + seconds
        while now() < deadline:
            if (answer := self.count(**where))["outcome"] == "committed":
                return answer
            time.sleep(0.1)
        return None

    def add_rows(self, megabytes, x=50, y=50):
        """Goes to a place, and adds about so many MiB of rows there."""
        require(self.count_until_committed(x=x, y=y), "nothing commits")
        deadline = now() + 90
        while megabytes > 0:
            require(now() < deadline, "the rows cannot be added")
            if self.call("fill", at={"x": x, "y": y}, megabytes=min(2, megabytes))["outcome"] == "committed":
                megabytes -= 2
            else:
                time.sleep(0.2)


def megabytes_in(folder):
    return int(subprocess.run(["du", "-sm", folder], capture_output=True, text=True, check=False).stdout.split()[0])


def number_in(answer):
    return int(answer["value"].split()[0])


def look_at_the_time(cluster, keys, skew):
    """The verdict on a world of `TIMER_GAME` in which some clocks are `skew` seconds ahead."""
    deadline = now() + 25
    for key in itertools.takewhile(lambda _: now() < deadline, itertools.cycle(keys)):
        try:
            answer = cluster.player(key, exp=int(time.time()) + 2 * skew).call("look", 5)
        except OSError:
            answer = {}
        if answer.get("outcome") == "committed":
            at, rang = answer["value"].split()
            hours = (float(at) / 1000 - time.time()) / 3600
            if hours > 1 or rang == "true":
                return False, f"a call committed {hours:.0f} hours ahead. The timer of ten hours has fired: {rang}"
        time.sleep(0.3)
    return True, f"nothing was written by the wrong time. The check says: {cluster.trouble()}"[:250]
