"""What the scenes share: a cluster that has secrets, and a player who notes what it is told."""

import base64
import contextlib
import hmac
import http.client
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "fuzz"))
from harness import CannotRun, WebSocket, eventually, free_ports, is_listening, is_ready, now, require  # noqa: F401

SCENES = []
GAME = Path(__file__).with_name("game.ts").read_text()


class Broken(Exception):
    """A promise was broken."""


def scene(*promises):
    return lambda function: SCENES.append((promises, function))


def expect(condition, otherwise):
    if not condition:
        raise Broken(otherwise)


def secrets_of(name):
    return {kind: f"{name}-{kind}-0123456789abcdef" for kind in ("secret", "admin-token", "edge-secret", "jwt-secret")}


def jwt(key, secret):
    encode = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=")
    claims = json.dumps({"sub": str(key), "exp": int(time.time()) + 3600}).encode()
    signed = encode(b'{"alg":"HS256","typ":"JWT"}') + b"." + encode(claims)
    return (signed + b"." + encode(hmac.digest(secret.encode(), signed, "sha256"))).decode()


def fetch(port, path, **headers):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=20)) as web:
        web.request("GET", path, headers=headers)
        response = web.getresponse()
        return response.status, response.read()


class Stage:
    """A temporary folder, and the processes that were started in it."""

    def __enter__(self):
        self.binary = os.path.abspath(os.environ.get("ZONEDB", "target/release/zonedb"))
        require(os.access(self.binary, os.X_OK), f"there is no {self.binary}: build it, or set ZONEDB")
        self.folder, self.ports = Path(tempfile.mkdtemp(prefix="zonedb-scene-")), free_ports(40)
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("ZONEDB")}
        self.processes = []
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        shutil.rmtree(self.folder, ignore_errors=True)

    def write(self, path, text):
        path = self.folder / path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.with_suffix(".new").write_text(text)
        path.with_suffix(".new").rename(path)

    def spawn(self, name, command, env=()):
        with open(self.folder / f"{name}.txt", "a") as text:
            options = dict(cwd=self.folder, env=self.env | dict(env), stdin=subprocess.PIPE, stdout=text, stderr=text)
            self.processes.append(subprocess.Popen(list(map(str, command)), **options))
        return self.processes[-1]

    def said(self, name):
        return (self.folder / f"{name}.txt").read_text()

    def run(self, *words, env=(), binary=None, seconds=90):
        """Whether the command succeeded, and all that it printed."""
        options = dict(cwd=self.folder, env=self.env | dict(env), stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        done = subprocess.run([binary or self.binary, *map(str, words)], **options, text=True, timeout=seconds)
        return done.returncode == 0, done.stdout


class World:
    """Nodes, and the gateways and edges that a scene adds. Servers are known by their ports."""

    def __init__(self, stage, name="live", env=(), nodes=3):
        self.stage, self.name, self.binary, self.env = stage, name, stage.binary, dict(env)
        self.secrets, self.servers, self.commands, self.links = secrets_of(name), {}, {}, []
        self.nodes = [stage.ports.pop(0) for _ in range(nodes)]

    def environment(self, *kinds):
        secrets = {f"ZONEDB_{kind.upper().replace('-', '_')}": self.secrets[kind] for kind in kinds}
        return self.env | secrets | {"ZONEDB_JOIN": ",".join(f"127.0.0.1:{port}" for port in self.nodes)}

    def serve(self, role, port, kinds, *flags):
        self.commands[port] = [role, "--testing", "--listen", f"127.0.0.1:{port}", *flags], kinds
        self.restart(port)
        return port

    def restart(self, port, *more):
        words, kinds = self.commands[port]
        self.servers[port] = self.stage.spawn(port, [self.binary, *words, *more], self.environment(*kinds))

    def kill(self, *ports):
        for port in ports:
            self.servers[port].kill()
            self.servers[port].wait()

    def start_nodes(self, *flags):
        for n, port in enumerate(self.nodes):
            own = "--machine", f"m{n}", "--data", f"{self.name}{n}", "--repair-after", 300
            self.serve("node", port, ("secret", "admin-token"), *own, *flags)

    def found(self, game=GAME, *flags):
        self.start_nodes(*flags)
        require(eventually(lambda: all(map(is_listening, self.nodes)), 30), "the nodes do not listen")
        self.must("found", "--zones", "2x2", "--zone-size", 100)
        done, said = self.publish(game)
        require(done, said)
        require(self.becomes_whole(), "the new cluster does not become whole")
        return self

    def gateway(self, *flags):
        self.links.append(f"127.0.0.1:{self.stage.ports.pop(0)}")
        flags += "--threads", 1, "--redirects", "off", "--edge-listen", self.links[-1]
        port = self.serve("gateway", self.stage.ports.pop(0), tuple(self.secrets), *flags)
        require(eventually(lambda: is_ready(port), 30), f"the gateway is not ready: {self.stage.said(port)[-400:]}")
        return port

    def edge(self, *flags):
        metrics = self.stage.ports.pop(0)
        flags += "--threads", 1, "--gateways", ",".join(self.links), "--metrics", f"127.0.0.1:{metrics}"
        port = self.serve("edge", self.stage.ports.pop(0), ("edge-secret",), *flags)
        require(eventually(lambda: is_ready(metrics), 30), f"the edge is not ready: {self.stage.said(port)[-400:]}")
        return port

    def tool(self, *words, **options):
        return self.stage.run(*words, env=self.environment("admin-token"), binary=self.binary, **options)

    def must(self, *words):
        done, said = self.tool(*words)
        require(done, f"{words[0]}: {said}")
        return said

    def publish(self, game):
        self.stage.write("game/index.ts", game)
        return self.tool("publish", "game")

    def becomes_whole(self):
        return eventually(lambda: self.tool("status", "--check")[0], 60)

    def player(self, port, key=1, **options):
        return Player(port, jwt(key, self.secrets["jwt-secret"]), **options)


class Player(WebSocket):
    """One connection. `first` is the welcome or the goodbye, or None if the upgrade was refused."""

    def __init__(self, port, credential=None, origin=None, token=None):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=20)
        self.buffer, self.message, self.heard = bytearray(), bytearray(), []
        self.number, self.first, self.receipts, self.outcomes = 0, None, {}, []
        head = f"GET / HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        head += "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"
        head += f"Origin: {origin}\r\n" if origin else ""
        self.socket.sendall(f"{head}Sec-WebSocket-Protocol: zonedb.v2.json\r\n\r\n".encode())
        while b"\r\n\r\n" not in self.buffer:
            require(self.fill(now() + 20), "the upgrade is not answered")
        head, _, self.buffer = self.buffer.partition(b"\r\n\r\n")
        if head.startswith(b"HTTP/1.1 101"):
            self.say(type="hello", credential=credential, token=token)
            self.first = self.wait(lambda message: message["type"] in ("welcome", "goodbye"))
        self.is_welcome = bool(self.first) and self.first["type"] == "welcome"

    def say(self, **message):
        self.send(json.dumps({name: value for name, value in message.items() if value is not None}).encode())

    def wait(self, is_wanted):
        deadline = now() + 30
        while message := self.receive(deadline):
            self.heard.append(message := json.loads(message))
            if is_wanted(message):
                return message
        raise CannotRun(f"nothing came for 30 s, after {self.heard[-1:]}")

    def call(self, call, **args):
        self.number += 1
        self.say(type="call", number=self.number, name=call, args=args, settled_below=self.number)
        return self.wait(lambda message: message["type"] == "answer")

    def step(self):
        to, tag = {"x": random.randrange(200), "y": random.randrange(200)}, random.getrandbits(32)
        answer = self.call("step", tag=tag, to=to, name="")
        self.outcomes.append(answer["outcome"])
        if answer["outcome"] == "committed":
            self.receipts[tag] = answer["value"]

    def walk(self, steps=20):
        """Takes steps until so many more have committed."""
        wanted = len(self.receipts) + steps
        require(eventually(lambda: self.step() or len(self.receipts) >= wanted, 60), f"steps end {self.outcomes[-3:]}")
        return self

    def snapshot(self):
        """The player's receipts, as a new subscription shows them."""
        self.say(type="subscribe", id=1, query="mine")
        frame = self.wait(lambda message: message.get("sections"))
        return {op["row"]["tag"]: op["row"]["step"] for op in frame["sections"][0]["ops"]}

    @contextlib.contextmanager
    def walking(self):
        """Takes steps in the background. A lost connection counts among the outcomes."""
        stop = threading.Event()

        def walk():
            try:
                while not stop.wait(0.02):
                    self.step()
            except (OSError, CannotRun) as why:
                self.outcomes.append(f"{why!r} after {self.heard[-1]}")

        thread = threading.Thread(target=walk)
        thread.start()
        try:
            yield self
        finally:
            stop.set()
            thread.join()

    def mishaps(self):
        return [outcome for outcome in self.outcomes if outcome != "committed"] + [
            message["reset"] for message in self.heard if message.get("reset")
        ]


def expect_receipts(receipts, player, when):
    shown = player.snapshot()
    expect(receipts.items() <= shown.items(), f"{when}, {len(receipts.items() - shown.items())} commits are missing")
    expect(sorted(shown.values()) == list(range(1, len(shown) + 1)), f"{when}, the steps are {sorted(shown.values())}")
