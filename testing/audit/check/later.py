"""What can be judged only when the logs have been replayed: timers, dead letters, lost rows, editions and leases."""

import json
from collections import Counter
from math import inf

from . import newcomers
from .record import LEASE_S, Broken

SPREAD_S = 5  # No document says how soon an edition is everywhere. This is the longest that any allows for anything.


def check(history, notes):
    check_timers(history)
    check_missing_rows(history)
    check_dead_letters(history.post, [fact for fact in notes["facts"] if fact["what"] == "dead letters"])
    check_editions(history, notes)
    check_stays(history, [fact for fact in notes["facts"] if fact["what"] == "stayed"])
    connected = {int(caller) for caller, last in notes["sessions"].items() if "floods" not in last}
    connected |= {fact["key"] for fact in notes["facts"] if fact["what"] == "stays"}
    for (table, key), step in history.last.items():
        if table == "courier" and step.value["came"] - step.value["went"] != (key in connected):
            raise Broken("hooks in turn", f"{key} is {'' if key in connected else 'not '}connected, but {step.value}")
    newcomers.check(history, notes)


def check_timers(history):
    for set_s, due_s, fired_s, place in history.post.rings:
        if fired_s < due_s - max(history.clock_error_s(set_s), history.clock_error_s(fired_s)):
            raise Broken("timers once", f"{place} fired a timer {due_s - fired_s:.1f} s early")
    for row, timer in history.post.timers.items():
        raise Broken("timers once", f"the timer of {row} never fired: {timer}")


def check_missing_rows(history):
    """A message that was given up away from its row must have had no row, at some time after it was sent."""
    for row, sent_s, given_up_s, place in history.given_up:
        first, last = history.first.get(row), history.last.get(row)
        made_s = history.time_of(first) if first else inf
        deleted_s = history.time_of(last) if last and last.value is None else inf
        if (
            made_s < sent_s - history.clock_error_s(sent_s)
            and given_up_s + history.clock_error_s(given_up_s) < deleted_s
        ):
            raise Broken("messages once", f"{place} gave up a message for {row}, which existed all along")


def letter_of(message, place):
    """The names of its arguments depend on the game that the printing command knew. `args` has the same values."""
    return json.dumps([{name: it for name, it in message.items() if name != "named_args"}, place], sort_keys=True)


def check_dead_letters(post, readings):
    """Each is listed until a clearing has printed it. One that failed may have cleared what it printed, or not."""
    kept = {letter_of(message, place) for message, place in post.dead}
    unprinted = set(kept)
    for reading in readings:
        letters = [[each["message"], f"{each['shard']}:{each['position']}"] for each in reading["letters"]]
        printed = Counter(letter_of(*letter) for letter in letters)
        for letter in printed - Counter(kept):
            raise Broken("dead letters", f"this never died, was cleared already, or is there twice: {letter}")
        unprinted -= printed.keys()
        if reading["cleared"] and reading["succeeded"]:
            kept -= printed.keys()
    for letter in unprinted:
        raise Broken("dead letters", f"this was lost without being printed: {letter}")


def check_editions(history, notes):
    """None runs before it is published. When the faults of that time are over, no older one runs."""
    published = {fact["edition"]: fact for fact in notes["facts"] if fact["what"] == "published"}
    everywhere = {
        edition: max([fact["time"], *(f["to"] for f in notes["faults"] if f["from"] < fact["time"])]) + SPREAD_S
        for edition, fact in published.items()
        if notes["timed"]
    }
    for edition, time_s, place in history.post.editions_run:
        error_s = history.clock_error_s(time_s)
        if (
            not published.get(edition, {}).get("began", inf) - error_s
            < time_s
            < everywhere.get(edition + 1, inf) + error_s
        ):
            raise Broken("editions", f"{place} ran edition {edition} at {time_s:.1f}, of {published}")


def check_stays(history, stays):
    """Nobody is seen off between a call's answer and a later message on the same connection."""
    for stay in stays:
        for key, time_s, place in history.post.partings:
            error_s = history.clock_error_s(time_s)
            if key == stay["key"] and stay["began"] + error_s < time_s < stay["time"] - error_s:
                raise Broken("hooks in turn", f"{place} saw {key} off {time_s - stay['began']:.1f} s into {stay}")


def check_leases(history, caller, events):
    """A player had a connection when it sent a call that this connection answered from a shard."""
    partings = [(time_s, place) for key, time_s, place in history.post.partings if key == caller]
    sent = {}
    for event in events if partings else []:
        message = event.get("sent") or event.get("got", {})
        id = event["connection"], message.get("number")
        if message.get("type") == "call":
            sent[id] = event["time"]
        elif message.get("type") == "answer" and "position" in message:
            for time_s, place in partings:
                error_s = history.clock_error_s(time_s)
                if time_s - LEASE_S + error_s < sent[id] and event["time"] < time_s - error_s:
                    raise Broken("hooks in turn", f"{place} saw it off {time_s - sent[id]:.1f} s after the call {id}")
    return Counter({"partings held against their players' records": len(partings)})
