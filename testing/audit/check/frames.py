"""Holds one frame against the history: where it leads, the changes in it, and the results after it."""

from typing import NamedTuple

from definition import Change, Frame, Select, differences, unevenness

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
    ops, span = {}, Frame(history.logs, held.state, held.frontier, end)
    for section in frame["sections"]:
        id = section["subscription"]
        if section["fresh"] != (id not in results) or id in ops or (section["fresh"] and id not in asked):
            raise Broken("well formed", f"subscription {id} has a section that it should not")
        if section["fresh"]:
            queries[id] = asked[id]
            if any(op["op"] != "enter" for op in section["ops"]):
                raise Broken("well formed", f"the snapshot of {id} has more than rows that enter")
        results[id], ops[id] = apply(results.get(id, {}), section["ops"])
        for what in span.disorder(section["ops"]):
            raise Broken("stream order", what)
    for id in frame["ended"]:
        queries.pop(id, None)
        results.pop(id, None)
    state_at_end = history.true_state(end) if frame["left"] else None
    for id, query in queries.items():
        if id in held.queries and not frame["reset"]:
            check_changes(id, span, query.selects(), ops.get(id, []))
            seen["changes"] += len(ops.get(id, []))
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
    for what in unevenness(history.logs, end):
        raise Broken("one timestamp", what)


def apply(result, ops):
    """The result after the ops, and the changes among them."""
    result, changes = dict(result), []
    for op in ops:
        kind, row = op["op"], row_of(op)
        if (row in result) == (kind in ("insert", "enter")):
            raise Broken(
                "no gaps or repeats", f"{op} is for a row that the result {'has' if row in result else 'lacks'}"
            )
        old = result.pop(row, None)
        if kind not in ("remove", "leave"):
            result[row] = (old or {}) | op["row"]
        if kind in CHANGES:
            changes.append(((op["shard"], op["position"], row), Change(kind, old, result.get(row))))
    return result, changes


def check_changes(id: int, span: Frame, selects: list[Select], sent: list[tuple[tuple, Change]]) -> None:
    owed = {}
    for changes, unread in map(span.owed, selects):
        owed |= changes
        if unread:
            raise Broken("no gaps or repeats", f"subscription {id} reached {unread}, which {span.end} lacks")
    for *_, what in differences(owed, sent):
        raise Broken("no gaps or repeats", f"subscription {id}, from {span.start} to {span.end}: {what}")


def check_result(id, query, result, state, frontier):
    lacking = query.shards(state, frontier) - frontier.keys()
    if lacking:
        raise Broken("covered", f"{frontier} lacks {lacking}, for subscription {id}")
    true = query.result(state)
    if true != result:
        row = next(row for row in true.keys() | result.keys() if true.get(row) != result.get(row))
        raise Broken("true results", f"subscription {id} shows {row} as {result.get(row)}, but it is {true.get(row)}")
