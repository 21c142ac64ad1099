"""Faults planted in a copy of a real record. The check must find each, or its silence means nothing.

A planter is given one line, and returns what should stand in its place, or None if that line does not suit it.
"""

import pickle

from . import ending, streams
from .frames import CHANGES
from .history import History
from .record import CLOCK_ERROR_S, Broken

IN_STREAMS, IN_LOGS = {}, {}


def plant(where, *promises):
    def register(planter):
        where[planter.__name__.replace("_", " ")] = planter, promises
        return planter

    return register


def got(event, type, **fields):
    """The message that came, if it is such a one."""
    message = event.get("got", {})
    return message if message.get("type") == type and fields.items() <= message.items() else None


def ops_of(event, *kinds):
    """Each op of these kinds in a frame, with the list that it is in."""
    sections = (got(event, "frame") or {}).get("sections", [])
    return [
        (s["ops"], op)
        for s in sections
        if s["subscription"] not in event["got"]["ended"]
        for op in s["ops"]
        if op["op"] in kinds
    ]


def changes_of_held_rows(event: dict, kind: str) -> list[tuple[list[dict], dict]]:
    """Those of rows that do not enter. To lose any other would first show as an entry that is out of order."""
    enters = lambda ops, key: any(it["op"] == "enter" and it["key"] == key for it in ops)
    return [(ops, op) for ops, op in ops_of(event, kind) if not enters(ops, op["key"])]


@plant(IN_STREAMS, "no gaps or repeats")
def two_changes_merged(event):
    for ops, op in changes_of_held_rows(event, "update"):
        later = [other for other in ops[ops.index(op) + 1 :] if other["key"] == op["key"]]
        if later and later[0]["op"] == "update" and later[0]["row"].keys() == op["row"].keys():
            ops.remove(op)
            return [event]


@plant(IN_STREAMS, "no gaps or repeats")
def a_change_sent_twice(event):
    for ops, op in ops_of(event, "update"):
        ops.insert(ops.index(op), op)
        return [event]


@plant(IN_STREAMS, "no gaps or repeats")
def a_change_passed_off_as_leaving(event):
    for ops, op in changes_of_held_rows(event, "remove"):
        if op is ops[-1]:
            op["op"] = "leave"
            return [event]


@plant(IN_STREAMS, "stream order")
def changes_out_of_order(event):
    for ops, op in ops_of(event, "update"):
        first, second = ops[0], ops[1 % len(ops)]
        if (
            op is second
            and first.get("shard") == op["shard"]
            and first["position"] < op["position"]
            and first["key"] != op["key"]
        ):
            ops[:2] = second, first
            return [event]


@plant(IN_STREAMS, "no gaps or repeats", "true results", "well formed")
def a_frame_lost(event):
    return [] if ops_of(event, *CHANGES) and not event["got"]["left"] else None


@plant(IN_STREAMS, "no gaps or repeats", "well formed")
def a_frame_sent_twice(event):
    return [event, event] if ops_of(event, *CHANGES) else None


def lone_entries(event):
    """The rows that enter and have no other op. A fault in any other would first show as a wrong change."""
    return [(ops, op) for ops, op in ops_of(event, "enter") if sum(it["key"] == op["key"] for it in ops) == 1]


@plant(IN_STREAMS, "true results")
def a_row_missing_from_a_view(event):
    for ops, op in lone_entries(event):
        ops.remove(op)
        return [event]


@plant(IN_STREAMS, "true results")
def a_hidden_column_shown(event):
    for _, op in lone_entries(event):
        if op["table"] == "player" and "gold" not in op["row"]:
            op["row"]["gold"] = 1000
            return [event]


@plant(IN_STREAMS, "never back")
def a_frontier_going_back(event):
    if ops_of(event, *CHANGES) and not event["got"]["left"]:  # After a teleport, every shard may be new.
        event["got"]["frontier"] = dict.fromkeys(event["got"]["frontier"], 0)
        return [event]


@plant(IN_STREAMS, "consistent")
def one_shard_far_ahead_of_the_others(event):
    if ops_of(event, *CHANGES) and len(frontier := event["got"]["frontier"]) > 3:
        frontier[max(frontier, key=frontier.get)] += 300
        return [event]


@plant(IN_STREAMS, "resumes")
def a_needless_reset(event):
    if ops_of(event, *CHANGES):
        event["got"]["reset"] = "expired"
        return [event]


@plant(IN_STREAMS, "no gaps or repeats", "well formed")
def an_expired_token_resumed_in_silence(event):
    if frame := got(event, "frame", reset="expired"):
        frame["reset"] = None
        return [event]


@plant(IN_STREAMS, "own writes")
def a_snapshot_behind_an_answer(event):
    if event.get("sent", {}).get("type") == "hello" and event["sent"]["answered"]:
        event["sent"]["answered"] = dict.fromkeys(event["sent"]["answered"], 10**9)
        return [event]


@plant(IN_STREAMS, "bad tokens")
def a_stolen_token_accepted(event):
    if event.get("opened", {}).keys() == {"url", "session"} and not event["connection"].endswith(".1"):
        event["opened"]["stolen"] = {}
        return [event]


@plant(IN_STREAMS, "durable")
def an_answer_at_another_position(event):
    if answer := got(event, "answer", outcome="committed"):
        answer["position"] += 1
        return [event]


@plant(IN_STREAMS, "refusals")
def a_refused_call_that_ran(event):
    if answer := got(event, "answer", outcome="committed"):
        answer |= {"outcome": "refused", "error": {"code": "unavailable"}}
        return [event]


@plant(IN_STREAMS, "first answer")
def an_outcome_forgotten(event):
    if event.get("sent", {}).get("type") == "call":
        return [event | {"time": event["time"] + 100}]
    if answer := got(event, "answer", outcome="committed"):
        answer["outcome"] = "unknown"
        return [event]


@plant(IN_STREAMS, "recovers")
def a_call_never_answered(event):
    return [] if got(event, "answer") else None


@plant(IN_STREAMS, "no gaps or repeats")
def a_change_lost_in_a_hand_over(event):
    return two_changes_merged(event) if event["after"] == "redirect" else None


@plant(IN_STREAMS, "no gaps or repeats")
def a_change_lost_from_a_far_zone(event):
    for ops, op in changes_of_held_rows(event, "update"):
        if op["shard"] in event["far"]:
            ops.remove(op)
            return [event]


def with_context(history, caller, events, session):
    """Adds to each line what came before its frame, the shards far from the last answer's, and how its player ended."""
    world, last, far = history.world, {}, set()
    partings = (time_s for key, time_s, _ in history.post.partings if key == caller)
    parting = next((time_s for time_s in partings if history.clock_error_s(time_s) == CLOCK_ERROR_S), None)
    for event in events:
        yield event | {"after": last.get(event["connection"]), "far": far, "parting": parting, "last": session}
        if event.get("sent", {}).get("redirected"):
            last[event["connection"]] = "redirect"
        elif got(event, "frame"):
            last[event["connection"]] = "frame"
        elif answer := got(event, "answer", outcome="committed"):
            far = {shard for shard, *_ in world.zones() if world.are_far(shard, answer["shard"])}


def is_call(transaction, name):
    return transaction["cause"].get("name") == name and "committed" in transaction["cause"]


@plant(IN_LOGS, "whole")
def half_a_gift(transaction):
    if is_call(transaction, "give") and len(transaction["changes"]) == 2:
        transaction["changes"].pop()
        return [transaction]


@plant(IN_LOGS, "at most once", "call order")
def a_call_run_again(transaction):
    if is_call(transaction, "move") and transaction["cause"]["id"]["number"] > 1:
        transaction["cause"]["id"]["number"] = 1
        return [transaction]


@plant(IN_LOGS, "durable", "whole")
def a_saved_change_forgotten(transaction):
    for change in transaction["changes"]:
        if change["op"] == "update" and "gold" in change["old"]:
            change["old"]["gold"] += 1
            return [transaction]


@plant(IN_LOGS, "moved once")
def a_row_lost_on_the_way(transaction):
    if transaction["cause"]["kind"] == "arrival" and transaction["changes"]:
        transaction["changes"].pop()
        return [transaction]


@plant(IN_LOGS, "log order")
def a_gap_in_a_log(transaction):
    return [] if transaction["cause"]["kind"] == "upkeep" else None


def deep_copy(line):
    return pickle.loads(pickle.dumps(line))


def planted(lines, planter, every, spare=deep_copy):
    """The lines with a fault in the first that suits, or in all that do. None if there is no such line.

    The planter changes what `spare` makes of a line.
    """
    copy, count = [], 0
    for line in lines:
        wrong = planter(spare(line)) if every or not count else None
        count += wrong is not None
        copy += [line] if wrong is None else wrong
    return copy if count else None


def is_caught(name, history, transactions, tapes, notes):
    """Whether the fault is found, as a breach of the right promise. `tapes` yields callers and their events."""
    planter, promises = IN_LOGS.get(name) or IN_STREAMS[name]
    try:
        if name in IN_LOGS:
            wrong = planted(transactions, planter, every=planter in EVERYWHERE) or transactions
            ending.check(History(history.world, wrong, history.skews), notes)
            return False
        for caller, events in tapes:
            session = notes["sessions"][str(caller)]
            lines = with_context(history, caller, events, session)  # They were read afresh, so they need no copying.
            if wrong := planted(lines, planter, every=planter in EVERYWHERE, spare=dict):
                streams.check(history, caller, wrong, session)
                return False
    except Broken as broken:
        return broken.promise in promises
    return False


# One of these alone may be harmless, such as a refusal of a call that another connection also carried.
EVERYWHERE = {
    a_snapshot_behind_an_answer,
    a_stolen_token_accepted,
    a_refused_call_that_ran,
    a_call_never_answered,
    an_outcome_forgotten,
}
