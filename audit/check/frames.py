"""Holds one frame against the history: where it leads, the changes in it, and the results after it."""

from collections import defaultdict
from typing import NamedTuple

from .queries import Area
from .record import Broken, positions, row_of

CHANGES = ("insert", "update", "remove")


class Held(NamedTuple):
    """What a client holds after a frame, and so what its token stands for. It is never changed."""

    frontier: dict = {}
    floors: dict = {}
    queries: dict = {}
    results: dict = {}
    state: dict = {}  # The true state at the frontier.


def follow(history, held, frame, asked, seen):
    """What is held after the frame. `asked` has the queries that are waiting for their snapshots."""
    frontier = positions(frame["frontier"])
    end = positions(frame["left"]) | frontier
    check_progress(history, held, frame, end)
    state = history.true_state(frontier)
    queries = {} if frame["reset"] else dict(held.queries)
    results = {id: held.results[id] for id in queries}
    ops = {}
    for section in frame["sections"]:
        id = section["subscription"]
        if section["fresh"] != (id not in results) or id in ops or (section["fresh"] and id not in asked):
            raise Broken("well formed", f"subscription {id} has a section that it should not")
        if section["fresh"]:
            queries[id] = asked[id]
            if any(op["op"] != "enter" for op in section["ops"]):
                raise Broken("well formed", f"the snapshot of {id} has more than rows that enter")
        results[id], ops[id] = apply(results.get(id, {}), section["ops"])
    for id in frame["ended"]:
        queries.pop(id, None)
        results.pop(id, None)
    state_at_end = history.true_state(end) if frame["left"] else None
    for id, query in queries.items():
        if id in held.queries and not frame["reset"]:
            check_changes(id, query.changes(held.state, held.frontier, end), ops.get(id, {}))
            for what in query.misjudged(held.state, held.frontier, end, held.floors):
                raise Broken("no gaps or repeats", f"the frame to {end} runs on after {id} was aimed anew: {what}")
            seen["changes"] += sum(map(len, ops.get(id, {}).values()))
        check_result(id, query, results[id], state, frontier)
        if state_at_end and isinstance(query, Area) and query.result(state_at_end) != results[id]:
            raise Broken("one place", f"subscription {id} lost a row in transit by leaving {frame['left']}")
    seen["results"] += len(queries)
    floors = {
        shard: position for shard, position in (held.floors | held.frontier | end).items() if shard not in frontier
    }
    return Held(frontier, floors, queries, results, state)


def check_progress(history, held, frame, end):
    for shard, position in (held.floors | held.frontier).items():
        if end.get(shard, position) < position:
            raise Broken("never back", f"shard {shard} went from {position} to {end[shard]}")
    if not frame["reset"] and not held.frontier.keys() <= end.keys():
        raise Broken("well formed", f"the end {end} lacks a shard of {held.frontier}")
    history.check_consistent(end)


def apply(result, ops):
    """The result after the ops, and each row's changes with what they left."""
    result, changes, reached, aiming = dict(result), defaultdict(list), {}, False
    for op in ops:
        kind, row = op["op"], row_of(op)
        if (row in result) == (kind in ("insert", "enter")):
            raise Broken(
                "no gaps or repeats", f"{op} is for a row that the result {'has' if row in result else 'lacks'}"
            )
        if kind in ("remove", "leave"):
            del result[row]
        else:
            result[row] = result.get(row, {}) | op["row"]
        if kind not in CHANGES:
            aiming = True
            continue
        if aiming or op["position"] < reached.get(op["shard"], 0):
            raise Broken("stream order", f"{op} comes too late in its section")
        reached[op["shard"]] = op["position"]
        changes[row].append((kind, op["shard"], op["position"], result.get(row)))
    return result, changes


def check_changes(id, true_changes, sent):
    owed = defaultdict(list)
    for step, old, new in true_changes:
        if old != new:
            kind = "insert" if old is None else "remove" if new is None else "update"
            owed[step.row].append((step.age, (kind, step.shard, step.position, new)))
    for row in owed.keys() | sent.keys():
        in_order = [change for _, change in sorted(owed[row], key=lambda pair: pair[0])]
        if in_order != sent.get(row, []):
            raise Broken(
                "no gaps or repeats", f"subscription {id} was owed {in_order} of {row}, and got {sent.get(row, [])}"
            )


def check_result(id, query, result, state, frontier):
    lacking = query.shards(state, frontier) - frontier.keys()
    if lacking:
        raise Broken("covered", f"{frontier} lacks {lacking}, for subscription {id}")
    true = query.result(state)
    if true != result:
        row = next(row for row in true.keys() | result.keys() if true.get(row) != result.get(row))
        raise Broken("true results", f"subscription {id} shows {row} as {result.get(row)}, but it is {true.get(row)}")
