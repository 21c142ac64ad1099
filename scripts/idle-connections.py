#!/usr/bin/env python3
"""Prints how much of a gateway's memory an idle connection takes, not counting the kernel's.

    scripts/idle-connections.py PORT PID [COUNT]    of a gateway on this machine that takes guests, and has --steer off
"""

import json
import resource
import socket
import sys
import time
from pathlib import Path
from urllib.request import urlopen

UPGRADE = (
    "GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
    "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: zonedb.v2.json\r\n\r\n"
)


def read_until(connection, wanted):
    heard = b""
    while wanted not in heard:
        heard += connection.recv(1 << 16) or sys.exit(f"the gateway hung up: {heard[-200:]}")


def connect(port, session):
    connection = socket.create_connection(("127.0.0.1", port))
    connection.sendall(UPGRADE.encode())
    read_until(connection, b"\r\n\r\n")
    hello = json.dumps({"type": "hello", "credential": "", "session": session, "connection": 1}).encode()
    # One text frame, masked with zeros.
    connection.sendall(bytes([0x81, 0x80 | len(hello), 0, 0, 0, 0]) + hello)
    read_until(connection, b"welcome")
    return connection


def resident_kib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * resource.getpagesize() // 1024


port, pid, count = map(int, (sys.argv[1:] + ["10000"])[:3])
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
before = resident_kib(pid)
connections = [connect(port, session) for session in range(1, count + 1)]
time.sleep(5)
if f"zonedb_gateway_connections {count}\n" not in urlopen(f"http://127.0.0.1:{port}/metrics").read().decode():
    sys.exit("the gateway has other clients, or has sent some of these away")
print(f"{(resident_kib(pid) - before) / count:.1f} KiB for each of {count} connections")
