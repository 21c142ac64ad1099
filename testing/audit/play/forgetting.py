"""Sessions send their calls again, after thousands of others have called their row, and after it has forgotten them.

They are on no tape. A row forgets a session only after ten minutes of silence, so that happens in a small world of its
own, whose clocks run fast.
"""

import asyncio
import json
import time
from contextlib import asynccontextmanager, closing, suppress
from itertools import count

from .client import LOST
from .cluster import CannotRun, Cluster, Server, free_ports, until
from .door import knock
from .game import write
from .player import jwt

KEY = 7_000_000
OTHERS, AT_ONCE = 4200, 12
LEADS_S = [0, 25, -3600]  # How wrong the births of each of the first sessions are.
SESSIONS_KEPT = 4  # However long they have been silent.
SILENCE_S = 1300  # A row may remember a silent session for twice the ten minutes.


async def answer_to(cluster, url, session, call):
    """None if there was none."""
    with suppress(*LOST):
        credential = jwt(cluster.env["ZONEDB_JWT_SECRET"], KEY)
        async with asyncio.timeout(10), knock(url, credential, session=session) as (socket, _):
            await socket.send(json.dumps({"type": "call", "settled_below": 1} | call))
            while (message := json.loads(await socket.recv()))["type"] != "answer":
                pass
            return message


async def settle(cluster, session, call):
    answers, turns = [], count(session)

    async def is_settled():
        url = cluster.urls[next(turns) % len(cluster.urls)]
        answers.append(await answer_to(cluster, url, session, call) or {"outcome": "refused"})
        return answers[-1]["outcome"] != "refused"

    await until(is_settled)
    return answers[-1]


async def call_twice(cluster, between):
    """The first sessions' answers before and after `between`. A call that never ran in its turn must stay unknown."""
    now_s = time.time()
    firsts = {
        session: {"number": 2, "name": "stamp", "born": int((now_s + lead_s) * 1e6)}
        for session, lead_s in enumerate(LEADS_S, 1)
    }
    before = [await settle(cluster, session, call) for session, call in firsts.items()]
    await between(cluster)
    late = [await settle(cluster, session, call | {"number": 1}) for session, call in firsts.items()]
    after = [await settle(cluster, session, call) for session, call in firsts.items()]
    return {"before": before, "after": after, "late": late}


async def crowd_in(cluster):
    async def call_in_turn(sessions):
        for session in sessions:  # Now and then the row crosses a border, with all that it remembers.
            to = {"x": 63 + session // 500 % 2, "y": 200}
            await settle(cluster, session, {"number": 1, "name": "walk", "args": {"to": to}})

    await asyncio.gather(*(call_in_turn(range(100 + i, 100 + OTHERS, AT_ONCE)) for i in range(AT_ONCE)))


class FastWorld(Cluster):
    """One node and one gateway, apart from the audit's cluster."""

    def __init__(self, beside):
        node, gateway, *self.spare = (f"127.0.0.1:{port}" for port in free_ports(3))
        super().__init__(beside.binaries, beside.folder / "fast", [node], [f"ws://{gateway}"], [])
        self.folder.mkdir(exist_ok=True)
        self.env, self.preloaded = beside.env | {"ZONEDB_JOIN": node}, beside.preloaded
        self.servers = [Server(self, role, role, at, "a", "all") for role, at in [("node", node), ("gateway", gateway)]]

    async def found(self):
        for server in self.servers:
            server.start()
        for command in ["found", "--zones", "1x1", "--zone-size", 512, "--replicas", 1], ["publish", write(self, 1)]:
            if not await until(lambda: self.succeeds(*command)):
                raise CannotRun(f"`zonedb {command[0]}` failed for the world with fast clocks")

    async def succeeds(self, *command):
        return await self.tool("zonedb", *command) is not None

    async def let_time_pass(self):
        """A zone counts at most a second for each transaction, and only if calls are born as late.

        A node writes by no clock that runs so fast. So the whole silence passes in one step, which is accepted. The clock
        then moves to and fro by less than would be another step, and the zone counts three moves of every four.
        """
        for server in self.servers:
            server.skew(SILENCE_S)
        if not await until(lambda: self.succeeds("accept-time")):
            raise CannotRun("`zonedb accept-time` failed for the world with fast clocks")
        await asyncio.sleep(1)  # The gateway learns the time from the node.
        for number in range(1, SILENCE_S * 4 // 3 + 1):
            for server in self.servers:
                server.skew(SILENCE_S + number % 4)
            born = int((time.time() + SILENCE_S) * 1e6)
            call = {"number": number, "settled_below": number, "name": "stamp", "born": born}
            await settle(self, 100 + number % SESSIONS_KEPT, call)


@asynccontextmanager
async def forgotten(gateway):
    cluster = gateway.cluster
    yield
    cluster.note("forgotten", **await call_twice(cluster, crowd_in))
    with closing(FastWorld(cluster)) as world:
        await world.found()
        cluster.note("forgotten", **await call_twice(world, FastWorld.let_time_pass))
