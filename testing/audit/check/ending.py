"""What must be so once the faults are over and the world is still."""

from . import later
from .driftmere import MINTED
from .history import whole
from .record import Broken, row_of


def check(history, notes):
    if notes["stopped_by_themselves"]:
        raise Broken("recovers", f"{notes['stopped_by_themselves']} stopped by themselves")
    if notes["never_whole"]:
        raise Broken("recovers", f"the cluster was never whole again after: {notes['never_whole']}")
    for attempt in notes["forged"]:
        if (attempt["reset"] == "bad_token") == (attempt["how"] == "unaltered"):
            raise Broken("bad tokens", f"a binary token was presented: {attempt}")
    check_picture(history, notes["picture"])
    for departure in history.departures.values():
        raise Broken("moved once", f"the {departure} was never {'released' if departure.after else 'received'}")
    for posted in filter(None, history.posted.values()):
        raise Broken("messages once", f"never handled: {posted[0]}")
    for row, step in history.last.items():
        if step.owner is not None and history.last[row_of(step.value["at"])].shard != step.shard:
            raise Broken("moved once", f"{row} was left in shard {step.shard} without its owner")
        if (step.value is None) != (row[0] in MINTED):
            raise Broken("conserved", f"the last of {row} is the {step}")
    players = [row for row in history.last if row[0] == "player"]
    made, left = (sum(steps[row].value["gold"] for row in players) for steps in (history.first, history.last))
    if made != left:
        raise Broken("conserved", f"{made} gold was made, and {left} is left")
    later.check(history, notes)


def check_picture(history, picture):
    """The shards hold, after every fault, just what the transactions that they once showed add up to."""
    ends = {line["shard"]: line["position"] for line in picture if "position" in line}
    if len(ends) != len(history.shards):
        raise Broken("recovers", f"only shards {sorted(ends)} gave a picture")
    for shard, position in ends.items():
        rows = [line["row"] for line in picture if line["shard"] == shard and "row" in line]
        held = {row_of(row): whole(row) for row in rows}
        logged = {row: step.value for row, step in history.shards[shard].at(position)[0].items()}
        for row in held.keys() | logged.keys():
            if held.get(row) != logged.get(row):
                raise Broken(
                    "durable", f"{shard}:{position} holds {row} as {held.get(row)}, its log as {logged.get(row)}"
                )
