"""The extra `demotions`: a node is away until it has been demoted, and a second fault then hits its shards.

These sequences of docs/operating/repair.md take the place of the nodes' other faults. The rest of the check finds any
call that they lose. This checks that those which the table lets heal do so, with no operator and the first node still
away (H3), and that `stop-waiting --for-good` ends the wait for a demoted replica (H4).
"""

import asyncio
import random
import shutil
import signal
import time

from cluster import COLUMNS, Cluster, Server, hit, roll_back_in_place, until
from history import SHARED, Findings, History

LATER = 7  # The table's "later" is after 6 s or more.
PATIENCE = 20  # The table allows 3 s, and the time that a node takes to read its files.
TICKING = [shard for shard in range(SHARED) if shard % COLUMNS >= 3]


async def down(cluster: Cluster, node: Server, fault: str) -> None:
    cluster.note("fault", fault=fault, server=node.name)
    await node.stop()


def up(cluster: Cluster, node: Server, fault: str) -> None:
    node.start()
    cluster.note("healed", fault=fault, server=node.name)


async def note_healing(cluster: Cluster, promise: str, sequence: str) -> None:
    """Waits until every zone that ticks has moved on. The check holds that time against the logs."""
    began, first = time.time(), {}

    async def has_healed() -> bool:
        zones = [zone for zone in (await cluster.status() or {"zones": []})["zones"] if zone["writer"]]
        moved = {
            zone["shard"] for zone in zones if first.setdefault(zone["shard"], zone["position"]) < zone["position"]
        }
        return moved >= set(TICKING)

    status = None if await until(has_healed, PATIENCE, 0.5) else await cluster.tool("status", seconds=5)
    await asyncio.sleep(2)
    cluster.note(
        "should heal", promise=promise, sequence=sequence, since=cluster.away_since, began=began, status=status
    )


async def another_crashes(cluster: Cluster, _rng: random.Random, others: list[Server]) -> None:
    await hit(cluster, others[0], "kill", 1)
    await note_healing(cluster, "H3", "another crashes and restarts later")


async def the_others_lose_power(cluster: Cluster, _rng: random.Random, others: list[Server]) -> None:
    await asyncio.gather(*(hit(cluster, node, "power", 1) for node in others))
    await note_healing(cluster, "H3", "the others lose power later")


async def the_others_restart_in_order(cluster: Cluster, _rng: random.Random, others: list[Server]) -> None:
    for node in others[:2]:
        await hit(cluster, node, "term", 0.5)
        await note_healing(cluster, "H3", "another restarts in order")


async def beside_an_absent_node(cluster: Cluster, rng: random.Random, first: Server, others: list[Server]) -> None:
    is_cut_off, more = rng.random() < 0.3, [others.pop() for _ in range(cluster.setup["replicas"] == 5)]
    for second in more:  # Five replicas heal beside two dead machines.
        await down(cluster, second, "kill")
    if is_cut_off:
        cluster.note("fault", fault="isolate both", server=first.name)
        first.switch("isolate both")
    else:
        await down(cluster, first, "kill")
    await asyncio.sleep(LATER)
    sequences = another_crashes, the_others_lose_power, the_others_restart_in_order
    await (the_others_lose_power if is_cut_off else rng.choice(sequences))(cluster, rng, others)
    if is_cut_off:
        first.switch("isolate off")
        cluster.note("healed", fault="isolate both", server=first.name)
    else:
        up(cluster, first, "kill")
    for second in more:
        up(cluster, second, "kill")


async def a_second_dies_for_good(cluster: Cluster, _rng: random.Random, first: Server, others: list[Server]) -> None:
    await down(cluster, first, "kill")
    await asyncio.sleep(LATER)
    await down(cluster, second := others[0], "wipe")
    up(cluster, first, "kill")
    await asyncio.sleep(5)
    cluster.note("wait for a demoted replica", is_told="was demoted" in (await cluster.tool("status", seconds=5) or ""))
    await cluster.tool("stop-waiting", f"m{cluster.nodes.index(second)}", "--no-disk-was-restored", "--for-good")
    await note_healing(cluster, "H4", "a second dies later, the first returns, and the second is given up")
    shutil.rmtree(second.data)
    up(cluster, second, "wipe")


async def a_disk_goes_back(cluster: Cluster, rng: random.Random, first: Server, others: list[Server]) -> None:
    """The demoted replica and a disk that has gone back, or been emptied, meet while the witnesses are away.

    The disk goes back to before the demotion or to after it. Calls have since committed without the first replica.
    """
    second, *witnesses = others
    snapshot, is_early = second.data.with_suffix(".snapshot"), rng.random() < 0.5

    async def take_snapshot() -> None:
        cluster.note("fault", fault="term", server=second.name)
        await second.stop(signal.SIGTERM)
        await asyncio.to_thread(shutil.copytree, second.data, snapshot)
        up(cluster, second, "term")
        await asyncio.sleep(3)

    if is_early:
        await take_snapshot()
    await down(cluster, first, "kill")
    await asyncio.sleep(LATER)
    if not is_early:
        await take_snapshot()
    await down(cluster, second, "roll back")
    how = rng.choice(["kill", "power", "pause", "isolate both"])
    hits = asyncio.gather(*(hit(cluster, node, how, rng.choice([5, 12])) for node in witnesses))
    if rng.random() < 0.75:
        await asyncio.to_thread(roll_back_in_place, snapshot, second.data)
    else:
        await asyncio.to_thread(shutil.rmtree, second.data)
    up(cluster, second, "roll back")
    up(cluster, first, "kill")
    await asyncio.gather(asyncio.to_thread(shutil.rmtree, snapshot), hits)


async def run_sequences(cluster: Cluster, seed: int, end: float) -> None:
    rng, sequences = random.Random(f"{seed} demotions"), []
    while await until(cluster.is_whole, end - time.time(), 0.5) and time.time() + LATER < end:
        await asyncio.sleep(rng.uniform(1, 3))
        sequences = sequences or rng.sample([beside_an_absent_node, a_second_dies_for_good, a_disk_goes_back], 3)
        sequence, (first, *others) = sequences.pop(), rng.sample(cluster.nodes, len(cluster.nodes))
        cluster.lacks_a_disk, cluster.away_since = sequence is not beside_an_absent_node, time.time()
        await sequence(cluster, rng, first, others)
        cluster.note("sequence", name=sequence.__name__)


def check(history: History, findings: Findings) -> None:
    record = history.record
    for fact in record.facts:
        findings.seen["sequences beside a demoted replica"] += fact["what"] == "sequence"
        findings.seen["waits that the status puts down to a demotion"] += bool(fact.get("is_told"))
        if fact["what"] == "should heal":
            findings.seen["sequences that must heal"] += 1
            start, end = history.cut(fact["began"]), history.cut(fact["t"])  # No node's clock is wrong here.
            if stopped := [shard for shard in TICKING if start[shard] >= end[shard]]:
                story = f"after {fact['sequence']}, the zones {stopped} committed nothing"
                stalls = record.stalls(fact["since"], fact["t"])
                findings.fail(fact["promise"], f"{story} for {fact['t'] - fact['began']:.0f} s. {stalls}", timed=True)
