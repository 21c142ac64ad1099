"""Starts servers as processes on this machine, and connects to them.

The scenes, the fuzzer and the tests of the open bugs use all of this. The record check and the audit proper run in
asyncio, and have servers that record their faults.
"""

import base64
import contextlib
import hmac
import http.client
import json
import os
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from time import monotonic as now


class CannotRun(Exception):
    """The scene could not be set, so there is no verdict. That counts as failing."""


def require(condition, otherwise):
    if not condition:
        raise CannotRun(otherwise)


def eventually(condition, seconds):
    deadline = now() + seconds
    while now() < deadline:
        if condition():
            return True
        time.sleep(0.1)
    return False


def judge(check):
    """Runs `check`, which returns whether the promise held and what was seen, and exits with the verdict."""
    try:
        held, seen = check()
    except (CannotRun, OSError, subprocess.TimeoutExpired) as why:
        print(f"cannot run: {why}")
        sys.exit(2)
    print(f"{'holds' if held else 'FAILS'}: {seen}")
    sys.exit(0 if held else 1)


# ---- The cluster


def free_ports(count):
    first = int(os.environ.get("PROBE_PORT", "14000"))
    free = []
    for port in range(first, first + 100):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            free.append(port)
        if len(free) == count:
            return free
    raise CannotRun(f"fewer than {count} ports are free from {first} on")


def is_listening(port):
    with socket.socket() as attempt:
        return attempt.connect_ex(("127.0.0.1", port)) == 0


def fetch(port, path, **headers):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=20)) as web:
        web.request("GET", path, headers=headers)
        response = web.getresponse()
        return response.status, response.read()


def is_ready(port):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=2)) as web:
        try:
            web.request("GET", "/ready")
            return web.getresponse().status == 200
        except OSError:
            return False


def secrets_of(name):
    return {kind: f"{name}-{kind}-0123456789abcdef" for kind in ("secret", "admin-token", "edge-secret", "jwt-secret")}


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
            options = {
                "cwd": self.folder,
                "env": self.env | dict(env),
                "stdin": subprocess.PIPE,
                "stdout": text,
                "stderr": text,
            }
            self.processes.append(subprocess.Popen(list(map(str, command)), **options))
        return self.processes[-1]

    def said(self, name):
        return (self.folder / f"{name}.txt").read_text()

    def run(self, *words, env=(), binary=None, seconds=90, errors=subprocess.STDOUT):
        """Whether the command succeeded, and all that it printed."""
        options = {"cwd": self.folder, "env": self.env | dict(env), "stdout": subprocess.PIPE, "stderr": errors}
        done = subprocess.run(
            [binary or self.binary, *map(str, words)], **options, text=True, timeout=seconds, check=False
        )
        return done.returncode == 0, done.stdout


class World:
    """Nodes, and the gateways and edges that a scene adds. Servers are known by their ports."""

    def __init__(self, stage, name="live", env=(), nodes=3):
        self.stage, self.name, self.binary, self.env = stage, name, stage.binary, dict(env)
        self.secrets, self.servers, self.commands, self.links = secrets_of(name), {}, {}, []
        self.nodes = [stage.ports.pop(0) for _ in range(nodes)]

    @property
    def gateways(self):
        return [port for port, (words, _) in self.commands.items() if words[0] == "gateway"]

    def data(self, port):
        return self.stage.folder / f"{self.name}{self.nodes.index(port)}"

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
            server = self.servers.pop(port)
            server.kill()
            server.wait()

    def start_nodes(self, *flags):
        for n, port in enumerate(self.nodes):
            own = "--machine", f"m{n}", "--data", f"{self.name}{n}", "--repair-after", 300
            self.serve("node", port, ("secret", "admin-token"), *own, *flags)

    def found(self, game, *flags, zones="2x2", founding=()):
        """`flags` go to the nodes, and `founding` to `zonedb found`."""
        self.start_nodes(*flags)
        require(eventually(lambda: all(map(is_listening, self.nodes)), 30), "the nodes do not listen")
        self.must("found", "--zones", zones, "--zone-size", 100, *founding)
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

    def publish(self, game, *flags):
        self.stage.write("game/index.ts", game)
        return self.tool("publish", "game", *flags)

    def becomes_whole(self):
        return eventually(lambda: self.tool("status", "--check")[0], 60)

    def status(self):
        return json.loads(self.tool("status", "--json", errors=subprocess.DEVNULL)[1])

    def fault(self, port, line):
        self.servers[port].stdin.write(line.encode() + b"\n")
        self.servers[port].stdin.flush()

    def deaths(self):
        """For each server that has exited by itself, its port and what it said of its panic."""

        def last_words(port):
            text = self.stage.said(port)
            return " ".join(text[text.rfind("panicked") if "panicked" in text else -300 :].split())[:400]

        return {port: last_words(port) for port, server in self.servers.items() if server.poll() is not None}


# ---- The connection


def base64url(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=")


def jwt(key, secret, **claims):
    claims = json.dumps({"sub": str(key), "exp": int(time.time()) + 3600} | claims).encode()
    signed = base64url(b'{"alg":"HS256","typ":"JWT"}') + b"." + base64url(claims)
    return (signed + b"." + base64url(hmac.digest(secret.encode(), signed, "sha256"))).decode()


class UpgradeRefused(ConnectionError):
    """The server answered, but not with a WebSocket."""


class WebSocket:
    """Just enough of RFC 6455. Raises OSError once the connection is lost."""

    TEXT, CLOSE, PING, PONG = 1, 8, 9, 10

    def __init__(self, port, subprotocol="zonedb.v2.json", origin=None, seconds=3):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.buffer, self.message = bytearray(), bytearray()
        head = f"GET / HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        head += "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"
        head += f"Origin: {origin}\r\n" if origin else ""
        self.socket.sendall(f"{head}Sec-WebSocket-Protocol: {subprotocol}\r\n\r\n".encode())
        deadline = now() + seconds
        while b"\r\n\r\n" not in self.buffer and self.fill(deadline):
            pass
        head, _, self.buffer = self.buffer.partition(b"\r\n\r\n")
        if not head.startswith(b"HTTP/1.1 101"):
            self.socket.close()
            raise UpgradeRefused(bytes(head[:40])) if head else ConnectionError("the upgrade is not answered")

    def send(self, payload, opcode=TEXT):
        if len(payload) < 126:
            length = struct.pack(">B", 128 + len(payload))
        elif len(payload) < 1 << 16:
            length = struct.pack(">BH", 128 + 126, len(payload))
        else:
            length = struct.pack(">BQ", 128 + 127, len(payload))
        self.socket.settimeout(10)
        self.socket.sendall(bytes([128 + opcode]) + length + bytes(4) + payload)  # A mask of zeros changes nothing.

    def fill(self, deadline):
        """Reads more bytes into the buffer. Returns False if none came by the deadline."""
        if (seconds := deadline - now()) <= 0:
            return False
        self.socket.settimeout(seconds)
        try:
            data = self.socket.recv(1 << 16)
        except TimeoutError:
            return False
        if not data:
            raise ConnectionError("the gateway closed the connection")
        self.buffer += data
        return True

    def receive(self, deadline):
        """The next message, or None at the deadline."""
        while (frame := self._take_frame()) or self.fill(deadline):
            if not frame:
                continue
            last, opcode, payload = frame
            if opcode == self.CLOSE:
                raise ConnectionError("the gateway closed the connection")
            if opcode == self.PING:
                self.send(payload, self.PONG)
            elif opcode != self.PONG:
                self.message += payload
                if last:
                    message, self.message = self.message, bytearray()
                    return message
        return None

    def _take_frame(self):
        buffer = self.buffer
        if len(buffer) < 2:
            return None
        start = {126: 4, 127: 10}.get(buffer[1], 2)
        end = start + (buffer[1] if start == 2 else int.from_bytes(buffer[2:start], "big"))
        if len(buffer) < end:
            return None
        frame = buffer[0] >= 128, buffer[0] & 15, bytes(buffer[start:end])
        del buffer[:end]
        return frame
