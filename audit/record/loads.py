"""The extra `loads`: `zonedb load` is killed and run again during the faults until it ends, and the check of O11."""

import asyncio
import collections
import json
import random

from cluster import COLUMNS, ROWS, ZONE_METRES, until

STONES = 60  # In each file. Half have keys, and each of those owns a chip that has none.


def lines(rng, number):
    for n in range(number * STONES, (number + 1) * STONES):
        at = {"x": rng.randrange(COLUMNS * ZONE_METRES), "y": rng.randrange(ROWS * ZONE_METRES)}
        yield {"table": "stone", "row": {"at": at, "number": n} | ({"id": n + 1} if n % 2 else {})}
        if n % 2:
            yield {"table": "chip", "row": {"at": {"table": "stone", "key": n + 1}, "number": n}}


async def attempt(cluster, path, seconds):
    """Whether the command ended well, or at least said so before it was killed."""
    with open(path.with_suffix(".out"), "w+b") as output:
        process = cluster.spawn("tools", "load", path.name, stdout=output)
        await until(lambda: process.poll() is not None, seconds, 0.003)
        process.kill()
        await asyncio.to_thread(process.wait)
    return process.returncode == 0 or "Loaded" in path.with_suffix(".out").read_text()


def is_unfinished(record):
    return record.exists() and any(line.startswith("world ") for line in record.read_text().splitlines())


async def load(world):
    cluster, rng, number = world.cluster, random.Random(f"{world.seed} loads"), 0
    await world.started.wait()
    while not world.is_ending:
        rows, path = list(lines(rng, number)), cluster.folder / f"load{number}.txt"
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        attempts, calm_attempts, done = [], 0, False
        while not done and calm_attempts < 3:
            calm_attempts += world.is_ending
            seconds = 15 if world.is_ending else rng.choice([0.01, 0.02, 0.04, 0.08, 0.15, 0.3, 1, 3])
            done = await attempt(cluster, path, seconds)
            attempts.append(is_unfinished(path.with_name(path.name + ".resume")))
        cluster.note(
            "load", rows=[[row["table"], row["row"]["number"]] for row in rows], left_a_file=attempts, done=done
        )
        number += 1
        await asyncio.sleep(rng.uniform(1, 4))


def check(history, findings):
    made = collections.Counter(
        (step.row[0], step.value["number"]) for step in history.births if step.row[0] in ("stone", "chip")
    )
    for fact in (fact for fact in history.record.facts if fact["what"] == "load"):
        findings.seen["loads that were run again"] += any(fact["left_a_file"])
        wrong = {tuple(row): made[tuple(row)] for row in fact["rows"] if made[tuple(row)] != 1}
        story = f"Whether each attempt left an unfinished job to resume: {fact['left_a_file']}"
        if not fact["done"]:
            findings.fail("O11", f"the load that begins with {fact['rows'][0]} cannot end: see tools.txt. {story}")
        elif wrong:
            findings.fail(
                "O11", f"{len(wrong)} rows of a load were not made once, such as {min(wrong.items())}. {story}"
            )
