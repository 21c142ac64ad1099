"""So many sessions call one row that it forgets the first few. Those then send their calls again.

They are on no tape: the logs show if a call ran twice or out of order.
"""

import asyncio
import json
import time
from contextlib import asynccontextmanager, suppress
from itertools import cycle

from .client import LOST
from .cluster import until
from .door import knock
from .player import jwt

KEY = 7_000_000
OTHERS, AT_ONCE = 4200, 12
LEADS_S = [0, 25, -3600]  # How wrong the births of each of the first sessions are.


async def answer_to(cluster, url, session, call):
    """None if there was none."""
    with suppress(*LOST):
        credential = jwt(cluster.env["ZONEDB_JWT_SECRET"], KEY)
        async with asyncio.timeout(10), knock(url, credential, session=session) as (socket, _):
            await socket.send(json.dumps({"type": "call", "settled_below": 1} | call))
            while (message := json.loads(await socket.recv()))["type"] != "answer":
                pass
            return message


@asynccontextmanager
async def forgotten(gateway):
    cluster, urls = gateway.cluster, cycle(gateway.cluster.urls)

    async def settle(session, call):
        answers = []

        async def is_settled():
            answers.append(await answer_to(cluster, next(urls), session, call) or {"outcome": "refused"})
            return answers[-1]["outcome"] != "refused"

        await until(is_settled)
        return answers[-1]

    async def crowd_in(sessions):
        for session in sessions:  # Now and then the row crosses a border, with all that it remembers.
            to = {"x": 63 + session // 500 % 2, "y": 200}
            await settle(session, {"number": 1, "name": "walk", "args": {"to": to}})

    yield
    now_s = time.time()
    firsts = {
        session: {"number": 2, "name": "stamp", "born": int((now_s + lead_s) * 1e6)}
        for session, lead_s in enumerate(LEADS_S, 1)
    }
    before = [await settle(session, call) for session, call in firsts.items()]
    await asyncio.gather(*(crowd_in(range(100 + i, 100 + OTHERS, AT_ONCE)) for i in range(AT_ONCE)))
    for session, call in firsts.items():
        await settle(session, call | {"number": 1})  # An attempt that is very late.
    cluster.note("forgotten", before=before, after=[await settle(session, call) for session, call in firsts.items()])
