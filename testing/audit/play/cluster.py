"""The processes of a run: a cluster's tools, and the servers of a cluster on this machine."""

import asyncio
import json
import os
import random
import secrets
import socket
import struct
import subprocess
import time
from pathlib import Path

from .certificates import Certificates

PATIENCE_S = 90
SPARE_PORTS = 4
GATEWAY_MACHINES, EDGE_MACHINES = "abc", "ab"
THREADS = os.environ.get("ZONEDB_THREADS", "2")


class CannotRun(Exception):
    """The audit could not be carried out, which says nothing of the promises."""


async def until(condition, patience_s=PATIENCE_S):
    """Whether the coroutine function `condition` came true in time."""
    deadline = time.monotonic() + patience_s
    while not await condition():
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(0.25)
    return True


class Cluster:
    """A cluster that somebody else runs. Its secrets are in the environment."""

    def __init__(self, binaries, folder, addresses, gateway_urls, edge_urls):
        self.binaries, self.folder, self.addresses = binaries, folder, addresses
        self.gateway_urls, self.edge_urls = gateway_urls, edge_urls
        self.edges = []  # Only those whose processes are the audit's own.
        self.env = os.environ | {"ZONEDB_JOIN": ",".join(addresses)}
        self.processes, self.facts, self.edition = [], [], 0
        self.visitors = {}  # The sessions of players who came for one trial.

    @property
    def urls(self):
        """Every way in, the gateways first."""
        return self.gateway_urls + self.edge_urls

    def tiers(self):
        """The addresses of the nodes and of the gateways. An edge may close its clients when all of either are away."""
        return {"nodes": self.addresses, "gateways": [url.split("//")[1] for url in self.gateway_urls]}

    def note(self, what, **fact):
        self.facts.append({"what": what, "time": time.time()} | fact)

    def spawn(self, name, binary, *args, stdout=None, env={}):
        with open(self.folder / f"{name}.txt", "ab") as text:
            command, env = [self.binaries / binary, *map(str, args)], self.env | env
            process = subprocess.Popen(command, env=env, stdin=subprocess.PIPE, stdout=stdout or text, stderr=text)
        self.processes.append(process)
        return process

    async def attempt(self, binary, *args):
        """What the command printed, and whether it succeeded."""
        process = self.spawn("tools", binary, *args, stdout=subprocess.PIPE)
        try:
            output, _ = await asyncio.to_thread(process.communicate, timeout=PATIENCE_S)
        except subprocess.TimeoutExpired:
            process.kill()
            output, _ = await asyncio.to_thread(process.communicate)
        return output.decode(), process.returncode == 0

    async def tool(self, binary, *args):
        """What the command printed, or None if it failed."""
        output, succeeded = await self.attempt(binary, *args)
        return output if succeeded else None

    async def is_whole(self):
        return await self.tool("zonedb", "status", "--check") is not None

    async def status(self):
        asked, output = time.time(), await self.tool("zonedb", "status", "--json")
        if output:
            self.note("status", time=asked, **json.loads(output))
        return output and json.loads(output)

    def stopped_by_themselves(self):
        return []

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()


class LocalCluster(Cluster):
    """Three gateways, two edges with TLS, and a node for each of `nodes`, which gives its machine and what it hosts."""

    def __init__(self, binaries, folder, nodes, false_clocks):
        ports = len(nodes) + 2 * len(GATEWAY_MACHINES + EDGE_MACHINES) + SPARE_PORTS
        self.spare = [f"127.0.0.1:{port}" for port in free_ports(ports)]
        super().__init__(binaries, folder, self.spare[: len(nodes)], [], [])
        names = "SECRET", "ADMIN_TOKEN", "JWT_SECRET", "EDGE_SECRET"
        self.env |= {f"ZONEDB_{name}": secrets.token_hex(16) for name in names}
        self.certificates = Certificates(folder)
        self.nodes, self.gateways, self.servers, self.deaths = [], [], [], []
        self.preloaded = build_false_clock(folder) if false_clocks else ""
        for machine, hosts in nodes:
            self.add("node", machine, hosts)
        self.gateway_urls = [self.add("gateway", machine).url for machine in GATEWAY_MACHINES]
        self.edge_urls = [self.add("edge", machine).url for machine in EDGE_MACHINES]

    def add(self, role, machine=None, hosts="all"):
        peers = {"node": self.nodes, "gateway": self.gateways, "edge": self.edges}[role]
        server = Server(self, role, f"{role}{len(peers)}", self.spare.pop(0), machine, hosts)
        peers.append(server)
        self.servers.append(server)
        server.start()
        return server

    def stopped_by_themselves(self):
        return sorted({*self.deaths, *(server.name for server in self.servers if server.process.poll() is not None)})


class Server:
    REPAIR_AFTER_S = 8

    def __init__(self, cluster, role, name, address, machine, hosts):
        self.cluster, self.role, self.name, self.address = cluster, role, name, address
        self.machine, self.hosts = machine, hosts
        self.data = cluster.folder / "data" / self.name
        self.args = [role, "--testing", "--listen", address]
        self.url = f"{'wss' if role == 'edge' else 'ws'}://{address}"
        if role == "gateway":
            self.private = cluster.spare.pop(0)
            self.args += ["--threads", THREADS, "--edge-listen", self.private]
        if role == "edge":
            self.private = cluster.spare.pop(0)
            self.args += ["--threads", THREADS, "--metrics", self.private]
            self.args += ["--gateways", ",".join(gateway.private for gateway in cluster.gateways)]
            self.args += ["--tls-cert", cluster.certificates.chain, "--tls-key", cluster.certificates.key]
        if role == "node":
            self.args += ["--data", self.data, "--machine", machine, "--hosts", hosts]
            self.args += ["--repair-after", self.REPAIR_AFTER_S]
        self.clock = cluster.folder / f"{name}.clock"
        self.clock.write_bytes(bytes(8))

    def start(self, *flags):
        env = {"LD_PRELOAD": str(self.cluster.preloaded), "AUDIT_CLOCK": str(self.clock)}
        self.process = self.cluster.spawn(self.name, "zonedb", *self.args, *flags, stdout=subprocess.PIPE, env=env)

    def skew(self, seconds: int) -> None:
        with open(self.clock, "r+b") as file:
            file.write(struct.pack("q", seconds))

    def resident_bytes(self):
        with open(f"/proc/{self.process.pid}/statm") as pages:
            return int(pages.read().split()[1]) * os.sysconf("SC_PAGE_SIZE")

    def switch(self, line):
        if self.process.poll() is None:
            os.write(self.process.stdin.fileno(), f"{line}\n".encode())

    def kill(self):
        if self.process.poll() is not None:
            self.cluster.deaths.append(self.name)
        self.process.kill()
        self.process.wait()

    async def lose_power(self):
        """Drops what is not synced, and leaves the process frozen with its sockets open."""
        self.switch("power_loss")
        await asyncio.to_thread(lambda: any(b"powerless" in line for line in self.process.stdout))


def build_false_clock(folder):
    library, source = folder.resolve() / "clock.so", Path(__file__).resolve().parents[1] / "clock.c"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    return library


def free_ports(count):
    """Ports below the kernel's own range, so that no outgoing connection takes one while its server is down.

    Another program still can. On a shared host, AUDIT_PORTS names a range that no other uses.
    """
    ports, kernels = set(), Path("/proc/sys/net/ipv4/ip_local_port_range")
    lowest = int(kernels.read_text().split()[0]) if kernels.exists() else 32_000
    end = min(lowest, 32_000) if lowest > 12_000 else 32_000
    first, last = map(int, os.environ.get("AUDIT_PORTS", f"10000-{end - 1}").split("-"))
    for port in random.SystemRandom().sample(range(first, last + 1), last + 1 - first):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) != 0:
                ports.add(port)
        if len(ports) == count:
            return list(ports)
    raise CannotRun(f"fewer than {count} of the ports from {first} to {last} are free")
