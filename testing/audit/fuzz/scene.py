"""A cluster whose servers can be restarted and faulted, and what a client needs to reach it."""

import base64
import hmac
import json
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1]))
import harness
from harness import CannotRun, WebSocket, now

from definition import home_zone


class World(harness.Cluster):
    """`gateway_flags` go to every gateway, and `found_flags` to `zonedb found`."""

    def __init__(
        self,
        game,
        columns=2,
        rows=2,
        nodes=3,
        gateways=1,
        gateway_flags=("--steer", "off", "--threads", "1"),
        found_flags=(),
    ):
        super().__init__(game, columns, rows, nodes, gateways)
        self.gateway_flags, self.found_flags, self.started = gateway_flags, found_flags, {}

    def _serve(self, role, port, *flags):
        if role == "gateway":
            flags = ("--jwt-secret", harness.JWT_SECRET, *self.gateway_flags)
        self.started[port] = [self.binary, role, "--listen", f"127.0.0.1:{port}", "--testing", *flags]
        self.restart(port)

    def restart(self, port):
        with open(self.folder / f"{port}.err", "a") as errors:
            self.servers[port] = subprocess.Popen(
                self.started[port],
                cwd=self.folder,
                env=self.env,
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=errors,
            )

    def _command(self, *words):
        return super()._command(*words, *(self.found_flags if words[0] == "found" else ()))

    def _publish(self, game):
        (self.folder / "game").mkdir(exist_ok=True)
        (self.folder / "game" / "index.ts").write_text(game)
        return self._command("publish", "game")

    def fault(self, port, line):
        self.servers[port].stdin.write(line.encode() + b"\n")
        self.servers[port].stdin.flush()

    def pause(self, port):
        self.servers[port].send_signal(signal.SIGSTOP)

    def go_on(self, port):
        self.servers[port].send_signal(signal.SIGCONT)

    def deaths(self):
        """For each server that has exited by itself, its port and what it said of its panic."""

        def last_words(port):
            text = (self.folder / f"{port}.err").read_text()
            return " ".join(text[text.rfind("panicked") if "panicked" in text else -300 :].split())[:400]

        return {port: last_words(port) for port, server in self.servers.items() if server.poll() is not None}

    def home(self, key):
        return home_zone(key, self.columns * self.rows)


def jwt(key, roles=("designer",)):
    def encode(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    claims = {"sub": str(key), "exp": int(time.time()) + 3600, "roles": list(roles)}
    signed = encode(b'{"alg":"HS256","typ":"JWT"}') + b"." + encode(json.dumps(claims).encode())
    return (signed + b"." + encode(hmac.digest(harness.JWT_SECRET.encode(), signed, "sha256"))).decode()


class Socket(WebSocket):
    """A WebSocket that asks for one encoding."""

    def __init__(self, port, subprotocol: str = "zonedb.v2.json"):
        import socket

        self.socket = socket.create_connection(("127.0.0.1", port), timeout=3)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.buffer, self.message = bytearray(), bytearray()
        self.socket.sendall(
            b"GET / HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"
            b"Sec-WebSocket-Protocol: %s\r\n\r\n" % subprotocol.encode()
        )
        deadline = now() + 3
        while b"\r\n\r\n" not in self.buffer and self.fill(deadline):
            pass
        head, _, self.buffer = self.buffer.partition(b"\r\n\r\n")
        if not head.startswith(b"HTTP/1.1 101"):
            self.socket.close()
            raise ConnectionError("the gateway did not take the connection")


def judge(check):
    """Runs `check`, which returns whether the promise held and what was seen, and exits with the verdict."""
    try:
        held, seen = check()
    except (CannotRun, OSError, subprocess.TimeoutExpired) as why:
        print(f"cannot run: {why}")
        sys.exit(2)
    print(f"{'holds' if held else 'FAILS'}: {seen}")
    sys.exit(0 if held else 1)
