"""The extra `migrations`: each publish migrates seven tables, and renames, retypes and drops columns. This checks M1 to M3.

A row's `trail` begins with the number of migrations that its game had when it was made, and each later one adds its own.
"""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from history import Findings, History, Record

STEADY_COLUMNS_OF_SHEEP = "at", "ver", "sent", "trail"


def set_aside(record: "Record") -> list[dict]:
    """Takes the pebbles out of the record, and returns their changes and then their pictures.

    It also takes out the columns that come and go, which the other checks could not compare. The runs' notes have those.
    """
    changes = [change for entry in record.log for change in entry["changes"]]
    changes += [line["row"] | {"op": "picture"} for line in record.picture if "row" in line]
    for change in changes:
        if change["table"] == "ware" and change["op"] != "update":
            change["columns"].setdefault("trail", "0")  # A file's row does not store its column's first default.
        for cells in filter(None, (change.get("columns"), change.get("old"))):
            is_sheep = change["table"] == "sheep"
            for name in cells.keys() - STEADY_COLUMNS_OF_SHEEP if is_sheep else ["$revision"]:
                cells.pop(name, None)
    for entry in record.log:
        entry["changes"] = [change for change in entry["changes"] if change["table"] != "pebble"]
    record.picture = [line for line in record.picture if line.get("row", {}).get("table") != "pebble"]
    return [change for change in changes if change["table"] == "pebble"]


def last_of(trail: str) -> int | None:
    """The row's latest migration, or None if one is repeated, missing or out of order."""
    numbers = list(map(int, trail.split()))
    return numbers[-1] if numbers == list(range(numbers[0], numbers[0] + len(numbers))) else None


def check_rewrite(findings: "Findings", old: str, new: str, where: object) -> None:
    findings.seen["rows migrated"] += old != new
    if last_of(new) is None or not f"{new} ".startswith(f"{old} "):
        findings.fail("M1", f"a trail goes from {old!r} to {new!r} in the {where}")


def check(history: "History", findings: "Findings") -> None:
    if "migrations" not in history.record.extras:
        return
    latest = max(fact["migrations"] for fact in history.record.facts if fact["what"] == "publish" and fact["done"])
    findings.seen["publishes with migrations"] += latest
    trails = {}
    for change in history.record.pebbles:
        row, trail = ("pebble", change["key"]), change["columns"]["trail"]
        if change["op"] == "picture" and trails.get(row) != trail:
            findings.fail("C3", f"{row} ends with the trail {trail!r}, and its log adds up to {trails.get(row)!r}")
        check_rewrite(findings, trails.get(row, "0"), trail, change)
        trails[row] = trail
    for row, life in history.lives.items():
        for step in (step for step in life if "trail" in (step.value or {})):
            is_new = step.op == "insert" or row[0] == "ware" or not (step.before and step.before.value)
            check_rewrite(findings, (step if is_new else step.before).value["trail"], step.value["trail"], step)
        if "trail" in (life[-1].value or {}):
            trails[row] = life[-1].value["trail"]
    for row, trail in trails.items():
        if (last_of(trail) or 0) < latest:
            findings.fail("M1", f"{row} is left with the trail {trail!r}, after {latest} migrations", timed=True)
    for note in (note for note in history.notes if "trails" in note):
        run, count = f"the run at {note['entry']['shard']}:{note['entry']['position']}", note["migrations"]
        findings.seen["runs that read migrated rows"] += bool(count and note["trails"])
        if wrong := [trail for trail in note["trails"] if last_of(trail) != count]:
            findings.fail("M2", f"{run} has {count} migrations, and read the trails {wrong}")
        for brand, tally, wools in note["fleeces"]:
            if (brand, tally) != ("first", str(count) if count % 2 else count):
                findings.fail("M2", f"{run} has {count} migrations, and read the brand {brand!r} and the tally {tally!r}")
            if wools:
                findings.fail("M3", f"{run} read the dropped values {wools}")
