"""A cluster whose nodes have ids, and a player who counts."""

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

export const scribble = call(player, { text: t.string() }, (ctx, { text }) => {
  if (ctx.get(player, ctx.key)) ctx.update(player, ctx.key, { pad: text });
  else ctx.insert(player, { id: ctx.key, at: { x: 50, y: 50 }, n: 0, tag: 0, pad: text });
});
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

    def start_gateway(self, env=()):
        words = ["gateway", "--testing", "--listen", f"127.0.0.1:{self.door}", "--threads", 1, "--redirects", "off"]
        environment = self.environment("secret", "admin-token", "jwt-secret") | dict(env)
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


def number_in(answer):
    return int(answer["value"].split()[0])
