"""A cluster on this machine, with each node, gateway and edge in a process of its own, and the faults that hit it."""

import asyncio
import collections
import contextlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

JWT_SECRET = "only-for-the-record-check-0123456789"
OLD_SECRET, NEW_SECRET = "the-old-signing-secret-0123456789", "the-new-signing-secret-0123456789"
EXTRAS = "growth", "moves", "io", "jumps", "backup", "guests", "loads", "links", "migrations", "stops", "overload"
EXTRAS += "rooms", "stealth", "groups", "hosts", "demotions"
MIGRATED = "player", "item", "sheep", "totem", "pebble", "ware", "dial"
COLUMNS, ROWS, ZONE_METRES, WARES = 8, 4, 50, 200
GATEWAYS, EDGES = 3, 2
GAME = Path(__file__).with_name("game.ts").read_text()


class CannotRun(Exception):
    """The scene could not be set, which says nothing of the promises."""


def shorten(row):
    """A long `pad` is four or five characters repeated, so its beginning and its length stand for it."""
    if row and len(pad := row.get("pad") or "") > 20:
        row["pad"] = f"{pad[:5]} {len(pad)} {pad[-5:]}"


def shunned(setup, edition):
    """The constant by which editions redefine the query `friends`."""
    definition = edition // 2 if setup["redefine"] else 0
    return "abm"[definition] if definition < 3 else f"x{definition}"


freezes: collections.Counter[subprocess.Popen] = collections.Counter()


@contextlib.contextmanager
def frozen(process: subprocess.Popen) -> Iterator[None]:
    """Freezes a process, which runs again once no overlapping fault holds it."""
    freezes[process] += 1
    process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        freezes[process] -= 1
        if not freezes[process]:
            process.send_signal(signal.SIGCONT)


class Server:
    def __init__(self, cluster, name, port, *args):
        self.cluster, self.name, self.port = cluster, name, port
        self.args = [name.rstrip("0123456789"), "--testing", "--listen", f"127.0.0.1:{port}", *args]
        self.data = cluster.folder / "data" / name
        self.env, self.odds = {}, cluster.folder / f"{name}.odds"
        if "io" in cluster.extras and name.startswith("node"):
            self.odds.write_bytes(bytes(8))
            self.env = {"LD_PRELOAD": str(cluster.folder / "flaky.so"), "RECORD_FLAKY": str(self.odds)}
        self.start()

    def start(self):
        self.process, self.is_meant_to_run = (
            self.cluster.spawn(self.name, *self.args, stdout=subprocess.PIPE, env=self.env),
            True,
        )

    def fail_calls(self, percent):
        """Sets the odds of flaky.c, and returns how many calls have failed since they were last set."""
        with open(self.odds, "r+b") as file:
            _, failed = struct.unpack("ii", file.read())
            file.seek(0)
            file.write(struct.pack("ii", percent, 0))
        return failed

    def switch(self, line):
        with contextlib.suppress(OSError, ValueError):
            os.write(self.process.stdin.fileno(), f"{line}\n".encode())

    def look(self):
        if self.is_meant_to_run and self.process.poll() is not None:
            self.cluster.note("died", server=self.name, code=self.process.returncode)
            self.is_meant_to_run = False

    async def stop(self, how=signal.SIGKILL):
        self.look()
        self.is_meant_to_run = False
        self.process.send_signal(how)
        if not await until(lambda: self.process.poll() is not None, 30):
            self.cluster.note("would not stop", server=self.name)
            self.process.kill()
        self.process.wait()
        self.process.stdin.close()
        self.process.stdout.close()

    async def lose_power(self):
        self.switch("power_loss")
        await asyncio.to_thread(lambda: any(b"powerless" in line for line in self.process.stdout))


async def until(condition, seconds, pause=0.05):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        result = condition()
        if await result if asyncio.iscoroutine(result) else result:
            return True
        await asyncio.sleep(pause)
    return False


def is_free(port):
    with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
        return True


class Cluster:
    def __init__(self, binary, folder, setup):
        self.binary, self.folder, self.setup = binary, folder, setup
        first = int(os.environ.get("PROBE_PORT", 20000))
        self.ports = [port for port in range(first, first + 100) if is_free(port)]
        if len(self.ports) < setup["nodes"] + 2 * GATEWAYS + EDGES:
            raise CannotRun(f"too few ports are free from {first} on")
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("ZONEDB")}
        self.env |= {
            "ZONEDB_JOIN": ",".join(f"127.0.0.1:{port}" for port in self.ports[: setup["nodes"]]),
            "RUST_BACKTRACE": "1",
        }
        self.processes, self.nodes, self.gateways, self.edges = [], [], [], []
        self.facts = open(folder / "facts.jsonl", "w", buffering=1)
        self.edition, self.share, self.drained = 0, 0, set()
        self.migrations = 0  # How many each table of the next edition has. A publish may bring only one that is new.
        self.extras, self.publishing = setup["extras"], asyncio.Lock()
        self.lacks_a_disk = False  # One has been lost, and the cluster has not been whole since.

    def note(self, what, **fact):
        self.facts.write(json.dumps({"what": what, "t": time.time(), **fact}) + "\n")

    def spawn(self, name, *args, stdout=None, env=None):
        with open(self.folder / f"{name}.txt", "ab") as text:
            command = [self.binary, *map(str, args)]
            process = subprocess.Popen(
                command,
                cwd=self.folder,
                env=self.env | (env or {}),
                stdin=subprocess.PIPE,
                stdout=stdout or text,
                stderr=text,
            )
        self.processes.append(process)
        return process

    async def tool(self, *args, seconds=60):
        """What the command printed, or None if it failed."""
        process = self.spawn("tools", *args, stdout=subprocess.PIPE)
        try:
            output, _ = await asyncio.to_thread(process.communicate, timeout=seconds)
        except subprocess.TimeoutExpired:
            process.kill()
            return None
        return output.decode() if process.returncode == 0 else None

    async def is_whole(self):
        """Does first what the status advises for nodes that have restarted beside a lost disk."""
        if await self.tool("status", "--check") is not None:
            return True
        advice = r"an earlier state, run `zonedb stop-waiting ([\d ]+) --no-disk-was-restored`"
        if self.lacks_a_disk and (advised := re.search(advice, await self.tool("status", seconds=5) or "")):
            self.note("stop-waiting", nodes=advised[1])
            await self.tool("stop-waiting", "--no-disk-was-restored", *advised[1].split(), seconds=10)
        return False

    async def start(self):
        setup, secret = self.setup, ["--edge-secret", "only-for-edges-0123456789abcdef"]
        self.note("setup", **setup)
        if "io" in self.extras:
            subprocess.run(
                ["cc", "-shared", "-fPIC", "-o", self.folder / "flaky.so", Path(__file__).with_name("flaky.c"), "-ldl"],
                check=True,
            )
        for n in range(setup["nodes"]):
            flags = "--machine", f"m{n}", "--data", f"data/node{n}", "--repair-after", setup["repair_after"]
            self.nodes.append(Server(self, f"node{n}", self.ports.pop(0), *flags))
        await until(lambda: not any(is_free(node.port) for node in self.nodes), 20)
        grid = "--zones", f"{COLUMNS}x{ROWS}", "--zone-size", ZONE_METRES, "--retention", setup["retention"]
        if await self.tool("found", *grid, "--replicas", setup["replicas"]) is None or not await self.publish():
            raise CannotRun(f"the cluster could not be founded: {(self.folder / 'tools.txt').read_text()[-600:]}")
        with open(self.folder / "log.jsonl", "wb") as log:
            self.follower = self.spawn("follower", "log", "--follow", stdout=log)
        await self.share_wares()
        links = []
        for n in range(GATEWAYS):
            links.append(f"127.0.0.1:{self.ports.pop(0)}")
            flags = (
                "--jwt-secret",
                JWT_SECRET,
                "--threads",
                setup["threads"],
                "--redirects",
                "off",
                "--shortest-tick",
                setup["tick"],
            )
            if "guests" in self.extras:
                self.sign_with(OLD_SECRET, NEW_SECRET)
                flags += "--secrets-file", "secrets.toml"
            self.gateways.append(
                Server(self, f"gateway{n}", self.ports.pop(0), "--edge-listen", links[-1], *secret, *flags)
            )
        for n in range(EDGES):
            flags = "--threads", setup["threads"], "--gateways", ",".join(links)
            self.edges.append(Server(self, f"edge{n}", self.ports.pop(0), *secret, *flags))
        if not await until(self.is_whole, 60, 0.3):
            raise CannotRun("the new cluster did not become whole")

    def sign_with(self, *secrets):
        (self.folder / "secrets.new").write_text(f"signing-secret = {json.dumps(secrets)}\n")
        (self.folder / "secrets.new").rename(self.folder / "secrets.toml")
        self.note("rotated" if secrets[0] == NEW_SECRET else "signing", first=secrets[0], count=len(secrets))

    async def publish(self):
        async with self.publishing:
            return await self.publish_edition()

    async def publish_edition(self):
        """Each edition has one more start hook and reorders parameters, and some redefine a query."""
        parts = self.setup | {  # With `flip`, a hook that the set-up lacks comes and goes.
            **{extra: extra in self.extras for extra in EXTRAS},
            "has_door": self.setup["door"] or (self.setup["flip"] and self.edition % 2),
            "has_hooks": self.setup["hooks"] or (self.setup["flip"] and self.edition % 3),
        }
        game = re.sub(
            r"// IF (\w+)\n(.*?)// END\n", lambda found: found[2] if parts[found[1]] else "", GAME, flags=re.S
        )
        game = game.replace("EDITION = 0", f"EDITION = {self.edition}").replace(
            'SHUNNED = "a"', f'SHUNNED = "{shunned(self.setup, self.edition)}"'
        )
        game = game.replace("PAD = 1", f"PAD = {8000 if self.setup['heavy'] else 1}")
        charms = "".join(
            f"export const charm{n} = table({{ id: t.key(), at: t.owner(player) }});\n" for n in range(self.edition + 1)
        )
        game = game.replace("// CHARMS", f"{charms}const newestCharm = charm{self.edition};")
        for n in range(self.edition):
            game += f'export const later{n} = onZoneStart((ctx) => say(ctx, "start", {{ id: "later{n}" }}));\n'
        game = game.replace("MIGRATIONS = 0", f"MIGRATIONS = {self.migrations}").replace(
            "// EXPORTS OF MIGRATIONS",
            "".join(
                f"export const {name}{n} = migration({name}, {n}, alterations.{name});\n"
                for n in range(1, self.migrations + 1)
                for name in MIGRATED
            ),
        )
        (self.folder / "game").mkdir(exist_ok=True)
        (self.folder / "game" / "index.ts").write_text(game)
        drops = [f"--drop=sheep.wool{self.migrations - 1}_{n}" for n in range(16) if self.migrations]
        spent = [f"--spent=sheep{n}" for n in range(1, self.migrations)]
        done = await self.tool("publish", "game", *drops, *spent, "--break-handlers=farewell") is not None
        self.note("publish", edition=self.edition, migrations=self.migrations, done=done)
        self.migrations += done and "migrations" in self.extras
        self.edition += 1
        return done

    async def share_wares(self, seconds=60):
        """A change of 200 KiB or more, which takes several steps. With little time, the command is killed on its way."""
        self.share += 1
        rows = [
            {"id": n + 1, "v": self.share, "pad": f"{self.share:05}" * (1000 if self.setup["heavy"] else 200)}
            for n in range(WARES + self.share % 4)
        ]
        (self.folder / "wares.json").write_text(json.dumps({"ware": rows}))
        began, done = time.time(), await self.tool("share", "wares.json", seconds=seconds) is not None
        self.note("share", v=self.share, began=began, done=done)

    async def watch_machine(self):
        """Notes when the machine itself is slow to sync a file or to run a thread, which no fault would explain."""
        with open(self.folder / "pulse", "wb", buffering=0) as pulse:
            while True:
                began = time.time()
                await asyncio.sleep(0.1)
                await asyncio.to_thread(lambda: (os.pwrite(pulse.fileno(), b".", 0), os.fsync(pulse.fileno())))
                if time.time() - began > 0.4:
                    self.note("machine stalled", began=began)

    async def status(self) -> dict | None:
        return json.loads(await self.tool("status", "--json", seconds=5) or "null")

    async def count_groups(self, end: float) -> None:
        """Notes a lower bound on the frames that gateways have made in groups, since a restart clears the counters."""

        def read(port: int) -> int:
            with contextlib.suppress(OSError, http.client.HTTPException):
                with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=2)) as web:
                    web.request("GET", "/metrics")
                    text = web.getresponse().read().decode()
                return sum(map(int, re.findall(r"^zonedb_gateway_frames_in_groups_total\S* (\d+)", text, re.M)))
            return 0

        most = collections.Counter()
        while time.time() < end:
            await asyncio.sleep(2)
            for gateway in self.gateways:
                most[gateway.process] = max(most[gateway.process], await asyncio.to_thread(read, gateway.port))
        self.note("forms read", counts={"frames made in groups": most.total()})

    def note_panics(self):
        for server in self.nodes + self.gateways + self.edges:
            text = (self.folder / f"{server.name}.txt").read_text(errors="replace")
            if found := re.search(r"panicked at.*\n.*", text):
                self.note("panicked", server=server.name, text=found[0])

    async def wait_for_follower(self):
        """Waits until the record has all that is committed now, so that a slow follower is not taken for a loss."""
        lines = map(json.loads, (await self.tool("log", "--picture") or "").splitlines())
        heads = {line["shard"]: line["position"] for line in lines if "picture" in line}
        with open(self.folder / "log.jsonl", "rb") as log:
            unfinished, reached = b"", {}

            def has_followed():
                nonlocal unfinished
                *whole, unfinished = (unfinished + log.read()).split(b"\n")
                reached.update((entry["shard"], entry["position"]) for entry in map(json.loads, whole))
                return all(reached.get(shard, 0) >= head for shard, head in heads.items())

            self.note("followed", done=len(heads) > COLUMNS * ROWS and await until(has_followed, 30))

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
        shutil.rmtree(self.folder / "data", ignore_errors=True)


# ---- Faults. Nodes, gateways and edges are hit independently, so faults of the three kinds overlap.

ANY = ["kill", "kill", "term", "pause", "pause", "isolate both", "isolate in", "isolate out", "slow_net 150", "flap"]
OF_NODES = ANY + [
    "wipe",
    "wipe",
    "old folder",
    "power",
    "slow_disk 300",
    "disk_full on",
    "two",
    "two",
    "all power",
    "drain",
]
OF_NODES += ["replace", "delete files", "disk_cramped on", "wipe and another", "wipe and another", "wipe and all power"]
LOSE_A_DISK = "wipe", "old folder", "replace", "delete files", "wipe and another", "wipe and all power"
LOSE_A_DISK += ("stop and roll back",)
SKEW_SECONDS, JUMP_SECONDS = 4, 25


async def hit(cluster, server, fault, seconds, after=0):
    await asyncio.sleep(after)
    cluster.note("fault", fault=fault, server=server.name)
    if fault in ("kill", "term", "wipe", "power", "old folder"):
        copy = server.data.with_suffix(".old")
        if fault == "old folder":
            with frozen(server.process):
                await asyncio.sleep(0.05)
                await asyncio.to_thread(shutil.copytree, server.data, copy)
            await asyncio.sleep(2)
        if fault == "power":
            await server.lose_power()
            await asyncio.sleep(seconds / 2)
        await server.stop(signal.SIGTERM if fault == "term" else signal.SIGKILL)
        if fault in ("wipe", "old folder"):
            shutil.rmtree(server.data)
        if fault == "old folder":
            copy.rename(server.data)
        await asyncio.sleep(seconds / 2)
        server.start()
    elif fault.startswith("flaky"):
        await flaky(cluster, server, fault, seconds)
    elif fault == "replace":
        await replace(cluster, server, seconds)
    elif fault == "delete files":
        for path in [path for path in server.data.rglob("*") if path.is_file() and path.name != "identity.toml"]:
            path.unlink(missing_ok=True)
        await asyncio.sleep(2 + seconds / 2)
    elif fault == "pause":
        with frozen(server.process):
            await asyncio.sleep(seconds)
    elif fault == "starve":
        for _ in range(int(seconds / 0.3) + 1):
            with frozen(server.process):
                await asyncio.sleep(0.3)
            await asyncio.sleep(0.005)
    elif fault.startswith("slow_cpu"):  # It runs for so many percent of every 250 ms, as under a CPU quota.
        share = int(fault.split()[1]) / 100
        for _ in range(int(seconds * 4)):
            with frozen(server.process):
                await asyncio.sleep((1 - share) / 4)
            await asyncio.sleep(share / 4)
    elif fault == "flap":
        for _ in range(int(seconds * 2) + 1):
            server.switch("isolate both")
            await asyncio.sleep(0.3)
            server.switch("isolate off")
            await asyncio.sleep(0.2)
    elif fault == "drain":
        await cluster.tool("drain", f"127.0.0.1:{server.port}", seconds=seconds + 1)
        await until(lambda: undo_drain(cluster, server), 60, 0.5)
    else:
        server.switch(fault)
        await asyncio.sleep(seconds)
        server.switch(f"{fault.split()[0]} {'0' if fault.startswith(('slow', 'clock')) else 'off'}")
    cluster.note("healed", fault=fault, server=server.name)


async def replace(cluster, server, seconds):
    """Freezes a node, starts an empty one with its id at another address, and then lets the old one wake."""
    nodes = json.loads(await cluster.tool("status", "--json") or '{"nodes": []}')["nodes"]
    if ids := [node["id"] for node in nodes if node["address"].endswith(f":{server.port}")]:
        old, server.port, server.data = server.process, cluster.ports.pop(0), server.data.with_suffix(".new")
        with frozen(old):
            await asyncio.sleep(3)
            server.args[3], server.args[server.args.index("--data") + 1] = f"127.0.0.1:{server.port}", server.data
            server.args += ["--id", ids[0]]
            server.start()
            cluster.env["ZONEDB_JOIN"] = ",".join(f"127.0.0.1:{node.port}" for node in cluster.nodes)
            await asyncio.sleep(4 + seconds / 2)


async def flaky(cluster, server, fault, seconds):
    """Calls on the disk fail for a while, but no file is harmed. A node may refuse to start then, but must not die."""
    _, when, percent = fault.split()
    if when == "start":
        await server.stop()
    server.fail_calls(int(percent))
    if when == "start":
        server.start()
    await asyncio.sleep(0.5 + seconds)
    cluster.note("flaky", server=server.name, calls=server.fail_calls(0))
    await asyncio.sleep(1)
    if server.process.poll() in (1, 2):
        # On a busy machine, the node may still have been starting after an earlier fault.
        last_lines = (cluster.folder / f"{server.name}.txt").read_text(errors="replace").splitlines()[-2:]
        if when == "start" or "zonedb_server::node: starting" in last_lines[0]:
            server.start()


async def cut_power_in_a_move(cluster, rng):
    """Cuts the power of all while a drain moves replicas between slow disks, or just as it ends."""
    drained, delay = rng.choice(cluster.nodes), rng.choice([30, 100, 300, 1000])
    drain = asyncio.create_task(cluster.tool("drain", f"127.0.0.1:{drained.port}", seconds=rng.choice([1, 2, 4, 10])))
    await asyncio.wait([drain], timeout=rng.uniform(0.05, 0.6))
    for node in cluster.nodes:
        cluster.note("fault", fault="slow_disk", server=node.name)
        node.switch(f"slow_disk {rng.choice([0, delay, delay])}")
    cluster.note("drain before a power cut", done=await drain is not None)
    for node in cluster.nodes:
        cluster.note("healed", fault="slow_disk", server=node.name)
    await asyncio.gather(*(hit(cluster, node, "power", 0.5) for node in cluster.nodes))
    await until(lambda: undo_drain(cluster, drained), 60, 0.5)
    await asyncio.sleep(3)  # Only a node that has been up for three seconds is given replicas.


async def cut_links(cluster: Cluster, rng: random.Random, seconds: float) -> None:
    """Some nodes each lose one other node or one gateway. The node through which they then talk may fail too."""
    status = json.loads(await cluster.tool("status", "--json", seconds=5) or '{"nodes": [], "gateways": []}')
    third, *victims = rng.sample(cluster.nodes, rng.randint(2, len(cluster.nodes)))
    hits = [hit(cluster, third, rng.choice(["kill", "pause"]), seconds / 3, seconds / 2)] if rng.random() < 0.4 else []
    for victim in victims:
        peers = [f"node {node['id']}" for node in status["nodes"] if not node["address"].endswith(f":{victim.port}")]
        peers += [f"gateway {gateway['id']}" for gateway in status["gateways"]]
        hits += [hit(cluster, victim, f"cut {rng.choice(peers)}", seconds)] if peers else []
    await asyncio.gather(*hits)


def roll_back_in_place(snapshot: Path, folder: Path) -> None:
    """Keeps the folder and its files as the same inodes, as a file system's snapshot does."""
    for path in [path for path in folder.rglob("*") if path.is_file()]:
        if not (snapshot / path.relative_to(folder)).exists():
            path.unlink()
    shutil.copytree(snapshot, folder, dirs_exist_ok=True)


async def stop_while_away(cluster: Cluster, rng: random.Random, rolls_back: bool) -> None:
    """A node restarts in order while a second is away, and calls commit with its vote.

    Its disk may then go back to that stop. The others fail as it and the absent node return, so that two nodes which
    lack those calls are left to elect a writer.
    """
    away, stopped, *witnesses = rng.sample(cluster.nodes, len(cluster.nodes))
    snapshot, endings = stopped.data.with_suffix(".snapshot"), [signal.SIGKILL, signal.SIGTERM]
    cluster.note("fault", fault="kill", server=away.name)
    await away.stop(rng.choice(endings))
    await asyncio.sleep(rng.choice([2.8, 4, 4, 4]))
    fault = "stop and roll back" if rolls_back else "stop while away"
    cluster.note("fault", fault=fault, server=stopped.name)
    await stopped.stop(signal.SIGTERM)
    await asyncio.to_thread(shutil.copytree, stopped.data, snapshot)
    stopped.start()
    began = time.time()
    await asyncio.sleep(rng.choice([1, 2, 4]))
    cluster.note("ran while another was away", began=began)
    hits = []
    if rolls_back:
        await stopped.stop(rng.choice(endings))
        how = rng.choice(["kill", "power", "pause", "isolate both"])
        hits = [asyncio.create_task(hit(cluster, node, how, rng.choice([0.2, 5, 8]))) for node in witnesses]
        await asyncio.to_thread(roll_back_in_place, snapshot, stopped.data)
        stopped.start()
    away.start()
    await asyncio.gather(asyncio.to_thread(shutil.rmtree, snapshot), *hits)
    cluster.note("healed", fault="kill", server=away.name)
    cluster.note("healed", fault=fault, server=stopped.name)


async def fail_in_a_migration(cluster: Cluster, servers: list[Server], rng: random.Random, seconds: float) -> None:
    """One server, or all, fail just as a publish takes effect."""
    await asyncio.wait([publishing := asyncio.create_task(cluster.publish())], timeout=rng.choice([0.3, 5, 5]))
    how = "power" if servers is cluster.nodes else "kill"
    victims = rng.sample(servers, rng.choice([1, 1, 1, len(servers)]))
    await asyncio.gather(publishing, *(hit(cluster, server, how, seconds, rng.uniform(0, 0.05)) for server in victims))


def extra_faults(cluster, servers):
    faults = {"growth": ["lag and publish"] * 12, "migrations": ["lag and publish", "publish and fail"] * 8}
    if servers is cluster.gateways:
        faults["overload"] = ["starve"] * 16
    if servers is cluster.nodes:
        faults["stops"] = ["stop while away", "stop and roll back", "stop and roll back"] * 16
        faults["moves"] = ["move and power"] * 24
        faults["links"] = ["links"] * 40
        faults["io"] = [f"flaky {when} {percent}" for when in ("start", "run") for percent in (1, 3, 10, 30)] * 4
        faults["jumps"] = [f"clock_ahead {JUMP_SECONDS * 1000}"] * 16
    return [fault for extra in cluster.extras for fault in faults.get(extra, ())]


async def undo_drain(cluster, server):
    return await cluster.tool("drain", "--undo", f"127.0.0.1:{server.port}") is not None


async def trouble(cluster, servers, rng, end):
    while time.time() < end:
        pace = 0.25 if cluster.setup["brisk"] else 1
        await asyncio.sleep(pace * (rng.uniform(1, 3) if servers is cluster.nodes else rng.uniform(2, 9)))
        if time.time() >= end:
            return
        faults = (OF_NODES if servers is cluster.nodes else ANY + ["two"]) + [
            f"clock_ahead {SKEW_SECONDS * 1000}"
        ] * 5 * cluster.setup["clocks"]
        faults += extra_faults(cluster, servers)
        fault, seconds = (
            rng.choice(cluster.setup.get("only") or faults),
            pace * rng.choice([0.4, 1, 1, 2, 2, 3, 3, 6, 6, 16]),
        )
        seconds = cluster.setup["outage"] if cluster.setup["outage"] and rng.random() < 0.5 else seconds
        if fault == "replace" and any("--id" in server.args for server in servers):
            fault = "kill"  # Only once, so that the addresses that servers were started with stay good.
        if (
            fault in LOSE_A_DISK
        ):  # Nothing is promised if two of a shard's disks are lost, so each must be made good first.
            if cluster.lacks_a_disk and not await until(cluster.is_whole, min(15, end - time.time()), 0.3):
                fault = "kill"
            cluster.lacks_a_disk = True
        if fault == "two":
            pair = rng.sample(servers, 2)
            await asyncio.gather(
                *(hit(cluster, server, rng.choice(["kill", "pause", "isolate both"]), seconds) for server in pair)
            )
        elif fault.startswith("wipe and"):
            wiped, *others = rng.sample(servers, 2 if fault.endswith("another") else len(servers))
            other = rng.choice(["kill", "pause", "isolate both", "power"]) if fault.endswith("another") else "power"
            late = asyncio.create_task(
                hit(cluster, wiped, "wipe", rng.choice([0.1, seconds]), rng.choice([0, seconds / 3]))
            )
            await asyncio.gather(late, *(hit(cluster, server, other, seconds) for server in others))
        elif fault == "lag and publish":
            lag = hit(
                cluster,
                rng.choice(servers),
                rng.choice(["slow_net 150", "slow_net 400", "isolate in", "pause"]),
                1 + seconds / 2,
            )
            await asyncio.gather(lag, cluster.publish())
        elif fault.startswith("flaky"):  # On most nodes at once, since one alone could lose all its files unnoticed.
            victims = rng.sample(servers, rng.choice([1, len(servers) - 1, len(servers), len(servers)]))
            await asyncio.gather(*(hit(cluster, server, fault, seconds) for server in victims))
        elif fault.startswith("stop "):
            await stop_while_away(cluster, rng, fault in LOSE_A_DISK)
        elif fault == "publish and fail":
            await fail_in_a_migration(cluster, servers, rng, min(seconds, 3))
        elif fault == "starve":  # All of them, since an edge would just move its clients off one.
            await asyncio.gather(*(hit(cluster, server, fault, 4 + seconds, rng.random() / 3) for server in servers))
        elif fault == "links":
            await cut_links(cluster, rng, 2 + seconds)
        elif fault == "move and power":
            await cut_power_in_a_move(cluster, rng)
        elif fault == "all power":
            await asyncio.gather(*(hit(cluster, server, "power", seconds) for server in servers))
        else:
            await hit(cluster, rng.choice(servers), fault, seconds)
        for server in servers:
            server.look()
            if not server.is_meant_to_run:
                server.start()
        if servers is cluster.nodes and cluster.lacks_a_disk and fault not in LOSE_A_DISK and await cluster.is_whole():
            cluster.lacks_a_disk = False


async def reshape(cluster, rng, end):
    """Begins to drain a node and changes its mind, again and again, so that other faults meet replicas on the move."""
    while time.time() < end:
        await asyncio.sleep(rng.uniform(0.5, 4))
        if not cluster.lacks_a_disk or rng.random() < 0.3:
            status = json.loads(await cluster.tool("status", "--json", seconds=5) or '{"nodes": []}')
            for id in rng.sample([node["id"] for node in status["nodes"]], min(1, len(status["nodes"]))):
                await cluster.tool("drain", id, seconds=rng.choice([0.1, 0.5, 3]))
                cluster.drained.add(id)
                await cluster.tool("drain", "--undo", id, seconds=10)
