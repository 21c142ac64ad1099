"""The extra `hosts`: a host's node, gateway and edge are slow together, for long enough that the directory reacts.

That goes on beside the other faults. This checks that work leaves a slow node and a lagging gateway (H1, H2), where
no other fault has met them.
"""

import asyncio
import random
import time

from cluster import Cluster, hit
from history import Findings, History

DISTANT = "slow_net 250"
KINDS = ["slow_cpu 10"], ["slow_cpu 25"], ["slow_cpu 50"], [DISTANT], [DISTANT], ["slow_cpu 25", "slow_net 40"]
SECONDS = 20  # docs/operating/repair.md gives a node about 3 s, and a gateway up to 16 s.


async def slow_down(cluster: Cluster, seed: int, end: float) -> None:
    rng = random.Random(f"{seed} hosts")
    while time.time() + SECONDS < end:
        await asyncio.sleep(rng.uniform(1, 4))
        host, faults = rng.randrange(len(cluster.gateways)), rng.choice(KINDS)
        node, gateway = cluster.nodes[host], cluster.gateways[host]
        servers, began, samples = [node, gateway, *cluster.edges[host : host + 1]], time.time(), []
        slow = asyncio.gather(*(hit(cluster, server, fault, SECONDS) for server in servers for fault in faults))
        while not slow.done():
            status = await cluster.status() or {"nodes": [], "gateways": []}
            writers = [each["writers"] for each in status["nodes"] if each["address"].endswith(f":{node.port}")]
            zones = [each["zones"] for each in status["gateways"] if each["url"].endswith(f":{gateway.port}")]
            samples += [(writers[0], zones[0])] if writers and zones else []
            await asyncio.wait([slow], timeout=1)
        await slow
        cluster.note("slow host", host=host, faults=faults, began=began, samples=samples)


def check(history: History, findings: Findings) -> None:
    record = history.record
    for fact in (fact for fact in record.facts if fact["what"] == "slow host"):
        findings.seen["slow hosts"] += 1
        if not fact["samples"]:
            continue
        (writers, zones), name = zip(*fact["samples"]), f"host {fact['host']} had {fact['faults']} for {SECONDS} s"
        findings.seen["slow nodes that lost writers"] += min(writers) < writers[0]
        findings.seen["slow gateways that lost zones"] += min(zones) < zones[0]
        others = {
            server.rstrip("0123456789")
            for server, began, healed, fault in record.faults
            if began < fact["t"] and healed > fact["began"] - 10 and not fault.startswith("slow_")
        }
        if fact["faults"] != [DISTANT] or "node" in others or record.setup["reshape"]:
            continue
        findings.seen["distant hosts that were judged"] += 1
        if min(writers):
            findings.fail("H1", f"{name}, and its node's writers were {writers}", timed=True)
        if not others and 0 < zones[0] == min(zones):
            findings.fail("H2", f"{name}, and its gateway's zones were {zones}", timed=True)
