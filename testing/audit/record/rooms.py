"""The extra `rooms`: rows enter and leave rooms that come and go. This checks RM1 to RM3 in the logs.

The streams' check has the walls of queries and events, and the history's has the shard of a room's contents.
"""

import collections
from collections.abc import Sequence

from history import SHARED, Findings, History, Shard, Step, millimetres, room_of
from logs import place

ROOMS = 301, 302  # Few, so that players meet. Each is the key of a den and of a hut.
BEING_EMPTIED = "is still being emptied"
STEPS_OF_DELVING = ["descended", "dug", "entered"]


def do_something(client, guilds: Sequence[int], totems: Sequence[int]) -> None:
    rng = client.rng
    way = {"kind": rng.choice(["den", "hut"]), "room": rng.choice([*ROOMS, None]), "to": client.step()}
    name = rng.choices(["enter", "delve", "keep", "lodge", "enshrine", "look"], [5, 2, 3, 0.3, 0.7, 3])[0]
    if name == "keep":
        client.call(f"keep{way['kind'].title()}", room=rng.choice(ROOMS), to=way["to"], raze=rng.random() < 0.15)
    elif name == "lodge":
        client.call(name, guild=rng.choice(guilds), **way)
    elif name == "enshrine":
        client.call(name, totem=rng.choice(totems), **way)
    else:
        client.call(name, **way if name != "look" else {})


def check(history: History, findings: Findings) -> None:
    if "rooms" not in history.record.extras:
        return
    hooks = collections.defaultdict(list)
    for note in history.notes:
        if note["what"] == "evicted":
            hooks[note["entry"]["shard"], note["entry"]["position"]].append(("player", note["key"]))
    for number, shard in enumerate(history.shards[:SHARED]):
        for position in range(1, shard.end + 1):
            check_transaction(shard, position, hooks[number, position], findings)
        check_emptied(history, number, findings)
    check_searches(history, findings)
    check_delving(history, findings)


def check_transaction(shard: Shard, position: int, hooks: list, findings: Findings) -> None:
    entry, before, seen = shard.entries[position], shard.held[position - 1], findings.seen
    kind, where = entry["cause"]["kind"], f"{entry['shard']}:{position}"
    steps = [step for step in shard.steps[position] if step.op != "event"]
    is_stranded = lambda row: row in before and before[row].room and before[row].room not in before
    evicted = [(entry["cause"]["row"]["table"], entry["cause"]["row"]["key"])] if kind == "evict" else []
    if hooks != evicted:
        findings.fail("RM1", f"{where} is a {kind} of {evicted}, and ran `onEvict` for {hooks}")
    if kind == "call" and entry["cause"].get("rejected", "").endswith(BEING_EMPTIED):
        room = entry["cause"]["row"]["table"], entry["cause"]["row"]["key"]
        if not any(step.room == room for step in before.values()):
            findings.fail("RM2", f"{where} rejects a new {room}, though the earlier one is empty")
    for row in evicted:
        seen["evictions"] += 1
        after = shard.held[position].get(row)
        if not is_stranded(row):
            findings.fail("RM1", f"{where} evicts {row}, whose room exists, or which has left it")
        elif after and after.room == before[row].room:
            findings.fail("RM1", f"{where} evicts {row}, and leaves it in its room")
    for step in steps:
        if kind == "stranded":
            seen["rows deleted with their rooms"] += 1
            root = before[step.row].owner or step.row if step.row in before else step.row
            is_gone = root not in shard.held[position]
            if step.op != "delete" or root[0] == "player" or not is_stranded(root) or not is_gone:
                findings.fail(
                    "RM1", f"the {step} is not that of a row without a hook whose room is gone, or its owner's"
                )
        if step.row[0] in ("den", "hut") and step.op == "insert":
            seen["rooms made"] += 1
            if old := [other for other in before.values() if other.room == step.row]:
                findings.fail("RM2", f"the {step} makes a room that has the row of the {old[0]}")
        if step.value and step.row[0] == "player" and step.row in before and before[step.row].room != step.room:
            seen["players through walls"] += 1
            seen["owned rows through walls"] += sum(other.owner == step.row for other in before.values())


def check_emptied(history: History, number: int, findings: Findings) -> None:
    """No row is still in a missing room 8 s after the world has become quiet."""
    shard, times = history.shards[number], history.record.times
    early, late = (shard.held[history.cut(times[moment])[number]] for moment in ("quiet", "picture"))
    for row, step in early.items():
        if step.room and step.room not in early and row in late and late[row].room == step.room:
            findings.fail("RM1", f"{row} stays in {step.room}, which does not exist, since the {step}", timed=True)


def check_searches(history: History, findings: Findings) -> None:
    for note in (note for note in history.notes if "looks" in note):
        held = history.shards[note["entry"]["shard"]].held[note["entry"]["position"] - 1]
        players: dict[int, Step] = {key: held[table, key] for table, key in sorted(held) if table == "player"}
        (x, y), room = millimetres(note["looks"]), room_of(note["looks"])
        beside = {key: step.point for key, step in players.items() if step.room == room}
        true = {
            "within": [key for key, point in beside.items() if (point[0] - x) ** 2 + (point[1] - y) ** 2 <= 30_000**2],
            "housed": list(beside) if room else None,
            "all": list(players),
        }
        findings.seen["searches in rooms"] += bool(room)
        if (found := {name: note[name] for name in true}) != true:
            findings.fail("RM3", f"the searches at {place(note)} found {found}, and not {true}")


def check_delving(history: History, findings: Findings) -> None:
    """A request that makes a room runs once and is replied to, though it may have to wait for the old room's contents."""
    ran = collections.defaultdict(list)
    for note in history.notes:
        if note["what"] in (*STEPS_OF_DELVING, "stayed"):
            ran[note["id"]].append(note["what"])
    for note in (note for note in history.notes if "delves" in note):
        steps = sorted(ran[note["tag"]])
        findings.seen["rooms asked for"] += 1
        if steps not in (STEPS_OF_DELVING, ["stayed"]):
            is_unfinished = steps == STEPS_OF_DELVING[: len(steps)]
            findings.fail("C11", f"the call {note['tag']} at {place(note)} led to {steps}", timed=is_unfinished)
