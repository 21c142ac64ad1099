"""The base of scene.py: a cluster of real processes, and a WebSocket."""

import contextlib
import http.client
import json
import os
import shutil
import socket
import struct
import subprocess
import tempfile
import time
from pathlib import Path
from time import monotonic as now

ZONE_METRES = 100
JWT_SECRET = "only-for-probes-0123456789abcdef"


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


# ---- The cluster


def free_ports(count):
    first = int(os.environ.get("PROBE_PORT", 14000))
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


def is_ready(port):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=2)) as web:
        try:
            web.request("GET", "/ready")
            return web.getresponse().status == 200
        except OSError:
            return False


class Cluster:
    """Nodes and gateways that run `game`, with their data in a temporary folder. Use it in a `with`."""

    def __init__(self, game, columns=2, rows=2, nodes=3, gateways=1):
        self.binary = os.path.abspath(os.environ.get("ZONEDB", "target/release/zonedb"))
        require(os.access(self.binary, os.X_OK), f"there is no {self.binary}: build it, or set ZONEDB")
        self.game, self.columns, self.rows = game, columns, rows
        ports = free_ports(nodes + gateways)
        self.node_ports, self.gateway_ports = ports[:nodes], ports[nodes:]
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("ZONEDB")}
        self.env["ZONEDB_JOIN"] = ",".join(f"127.0.0.1:{port}" for port in self.node_ports)
        self.servers = {}  # By port.

    def __enter__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="zonedb-probe-"))
        try:
            self._start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for port in list(self.servers):
            self.kill(port)
        shutil.rmtree(self.folder, ignore_errors=True)

    def _start(self):
        for port in self.node_ports:
            self._serve("node", port, "--machine", f"m{port}", "--data", f"data-{port}", "--repair-after", "300")
        require(eventually(lambda: all(map(is_listening, self.node_ports)), 10), "the nodes do not listen")
        found = self._command("found", "--zones", f"{self.columns}x{self.rows}", "--zone-size", str(ZONE_METRES))
        require(found.returncode == 0, f"found: {found.stderr}")
        published = self._publish(self.game)
        require(published.returncode == 0, f"publish: {published.stderr}")
        for port in self.gateway_ports:
            self._serve("gateway", port, "--jwt-secret", JWT_SECRET, "--steer", "off")
        require(eventually(lambda: self._command("status", "--check").returncode == 0, 30), "the cluster is not whole")
        require(eventually(lambda: all(map(is_ready, self.gateway_ports)), 10), "the gateways are not ready")

    def _command(self, *words):
        return subprocess.run(
            [self.binary, *words], cwd=self.folder, env=self.env, capture_output=True, text=True, timeout=40
        )

    def status(self):
        return json.loads(self._command("status", "--json").stdout)

    def kill(self, port):
        server = self.servers.pop(port)
        server.kill()
        server.wait()
        server.stdin.close()


# ---- The connection


class WebSocket:
    """Just enough of RFC 6455. Raises OSError once the connection is lost."""

    TEXT, CLOSE, PING, PONG = 1, 8, 9, 10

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
        except socket.timeout:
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
