"""The extra `backup`: two agents that are killed during the faults, restores afterwards, and the check of B1 to B5."""

import asyncio
import collections
import copy
import datetime
import json
import random
import shutil
import time

import logs
from cluster import Server, is_free, until
from history import Findings, History

RESTORES = 3


def seconds(text):
    return datetime.datetime.fromisoformat(text).timestamp()


async def back_up(world):
    """Leaves both agents running, so that the backup reaches into the calm."""
    cluster, rng = world.cluster, random.Random(f"{world.seed} backup")
    start = lambda: cluster.spawn("agents", "backup", "run", "--to", "backup", "--snapshot-every", "15s")
    world.agents = agents = [start(), start()]
    while not world.is_ending:
        await asyncio.sleep(rng.uniform(2, 9))
        victim = rng.randrange(2)
        if agents[victim].poll() is not None:
            cluster.note("died", server="a backup agent", code=agents[victim].returncode)
        agents[victim].kill()
        agents[victim] = start()


async def restore(world):
    """Restores some moments of the time of faults, each on a node of its own, and records each world as it goes on."""
    cluster, rng = world.cluster, random.Random(f"{world.seed} restore")
    for process in cluster.processes:
        process.kill()
    report = json.loads(await cluster.tool("backup", "verify", "--from", "backup", "--json", seconds=200) or "null")
    cluster.note("verified", report=report)
    moments = [moment for moment in report["moments"] if seconds(moment) < world.calm] if report else []
    chosen = rng.sample(moments, min(RESTORES, len(moments)))
    await asyncio.gather(*(restore_moment(cluster, f"node{90 + n}", moment) for n, moment in enumerate(chosen)))
    shutil.rmtree(cluster.folder / "data", ignore_errors=True)


async def restore_moment(cluster, name, moment):
    node = Server(cluster, name, cluster.ports.pop(0), "--data", f"data/{name}")
    tool = lambda *words: cluster.tool(*words, "--join", f"127.0.0.1:{node.port}", seconds=120)
    await until(lambda: not is_free(node.port), 20)
    done = await tool("restore", "--from", "backup", "--at", moment, "--replicas", 1, "--copy", "--json")
    if not done:
        return cluster.note("restored", name=name, moment=moment, result=None)
    result = json.loads(done)
    await until(lambda: tool("status", "--check"), 60, 0.3)
    times = {"quiet": time.time()}
    await asyncio.sleep(8)
    times["picture"] = time.time()
    parts = {
        "picture": await tool("log", "--picture") or "",
        "dead-letters": await tool("dead-letters") or "",
        "log": "",
    }
    await asyncio.sleep(2)
    times["end"] = time.time()
    for shard, position in enumerate(result["positions"]):
        parts["log"] += await tool("log", shard, "--after", position) or ""
    await cluster.tool("export", f"{name}-export", "--rows-only", "--from", "backup", "--at", moment, seconds=120)
    parts["export"] = "".join(path.read_text() for path in (cluster.folder / f"{name}-export").glob("*.jsonl"))
    shutil.rmtree(cluster.folder / f"{name}-export", ignore_errors=True)
    for part, text in parts.items():
        (cluster.folder / f"{name}-{part}.jsonl").write_text(text)
    node.look()
    cluster.note("restored", name=name, moment=moment, result=result, times=times)


def check(history, findings):
    for fact in history.record.facts:
        if fact["what"] == "verified":
            check_moments(history.record, findings, fact["report"])
        elif fact["what"] == "restored" and not fact["result"]:
            findings.fail("B4", f"the moment {fact['moment']} was verified, and could not be restored: see tools.txt")
        elif fact["what"] == "restored":
            findings.seen["restores"] += 1
            if check_cut(history, findings, fact):
                check_sequel(history.record, findings, fact)
                check_export(history, findings, fact)


def check_moments(record, findings, report):
    if not report:
        return findings.fail("B3", "the backup does not verify: see tools.txt")
    moments = [seconds(moment) for moment in report["moments"]]
    findings.seen["moments of the backup"] += len(moments)
    holes = sum(later - earlier > 3.01 for earlier, later in zip(moments, moments[1:]))
    if holes > len(report["gaps"]):
        findings.fail("B2", f"the backup has {holes} holes of over 3 s, and reports the gaps {report['gaps']}")
    if moments[-1] < record.times["quiet"]:
        findings.fail("B3", f"the backup ends at {report['moments'][-1]}, long before the agents were stopped")


def check_cut(history, findings, fact):
    cut, moment = dict(enumerate(fact["result"]["positions"])), seconds(fact["result"]["time"])
    name = f"the moment {fact['moment']}"
    if fact["result"]["time"] != fact["moment"] or any(at > history.shards[shard].end for shard, at in cut.items()):
        return findings.fail("B2", f"{name} was restored as {fact['result']}")
    report = next(fact["report"] for fact in history.record.facts if fact["what"] == "verified")
    previous = max((time for time in map(seconds, report["moments"]) if time < moment), default=0)
    for shard, at in cut.items():
        if behind := {
            other: needed for other, needed in history.shards[shard].needs[at].items() if cut[other] < needed
        }:
            findings.fail("B1", f"{name} has {shard}:{at}, which needs {behind}, and is the cut {cut}")
        if history.shards[shard].times[at] - history.record.skew > moment + 0.001:
            findings.fail("B2", f"{name} has {shard}:{at}, which ran later")
        if history.committed_by(shard, at + 1) < previous:
            findings.fail("B2", f"{name} lacks {shard}:{at + 1}, which was acknowledged before the previous moment")
    return True


def check_export(history, findings, fact):
    state = history.state(dict(enumerate(fact["result"]["positions"])))
    true = collections.Counter((*step.row, step.value.get("ver")) for rows in state.values() for step in rows.values())
    lines = history.record.parts[f"{fact['name']}-export"]
    exported = collections.Counter((line["table"], line["row"]["id"], line["row"].get("ver")) for line in lines)
    findings.seen["exported rows"] += len(lines)
    if exported != true:
        findings.fail(
            "B5",
            f"the export of {fact['moment']} lacks {list(true - exported)[:3]}, and has {list(exported - true)[:3]} too many",
        )


def check_sequel(record, findings, fact):
    """The old logs up to the cut and the restored world's logs must be one history that keeps the promises."""
    sequel, cut = copy.copy(record), fact["result"]["positions"]
    sequel.picture, sequel.dead_letters, log = (
        record.parts[f"{fact['name']}-{part}"] for part in ("picture", "dead-letters", "log")
    )
    log = [
        entry for entry in log if entry["time"] / 1e6 < fact["times"]["end"]
    ]  # The logs were read one after another.
    sequel.log = [entry for entry in record.log if entry["position"] <= cut[entry["shard"]]] + log
    sequel.times, sequel.clients = fact["times"], {}
    history = History(sequel, found := Findings())
    for each in logs.final_state, logs.messages, logs.events, logs.timers:
        each(history, found)
    minted = {step.row for step in history.births if step.row[1] >= 2**52 and step.position > cut[step.shard]}
    changes = (change for entry in record.log for change in entry["changes"])
    if again := minted & {(change["table"], change["key"]) for change in changes}:
        found.fail("G3", f"the old world has minted {min(again)} too")
    findings.seen["transactions of restored worlds"] += len(log)
    for promise, lines in found.broken.items():
        for line in lines:
            findings.fail(
                promise if "(clock)" in promise else "B1", f"in the world restored on {fact['name']}, {promise}: {line}"
            )
