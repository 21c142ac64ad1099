"""Faults planted in a connection to an edge. A planter changes the tape, and says whether it found a place to."""

from . import edges
from .record import Broken

PLANTERS = {}


def plant(promise, needs, whose="is_resident"):
    """It is left out of a run that saw no `needs`. `whose` is a key of the session of those in whose tapes it goes."""

    def register(planter):
        PLANTERS[planter.__name__.replace("_", " ")] = planter, promise, needs, whose
        return planter

    return register


def add(events, stay, time, message):
    events.append({"time": time, "connection": stay.name, "got": message})


def cut(events, stay, time):
    """The connection ends at this time, and its session opens another."""
    opening = next(event for event in events if event["connection"] == stay.name)
    events[:] = [event for event in events if event["time"] < time]
    events.append(opening | {"time": time + 0.05, "connection": "planted"})


def cut_during(costs, notes, stay, events):
    for fault in notes["faults"]:
        if fault["cost"] in costs and stay.spans(fault) and not edges.may_cut(notes, fault, stay):
            cut(events, stay, fault["held"])
            notes["faults"] = [fault]  # A fault just before it might be an excuse.
            return True


@plant("one connection", "connections kept through a gateway's fault")
def a_connection_lost_with_its_gateway(notes, stay, events):
    return cut_during(["resume"], notes, stay, events)


@plant("one connection", "connections kept through a node's fault")
def a_connection_lost_with_a_node(notes, stay, events):
    return cut_during(["failover", "outage"], notes, stay, events)


@plant("unseen moves", "frames through edges")
def a_second_welcome(_notes, stay, events):
    add(events, stay, stay.times[-1], stay.messages[0])
    return True


@plant("unseen moves", "frames through edges")
def a_redirect_passed_on(_notes, stay, events):
    add(events, stay, stay.times[-1], {"type": "redirect", "url": "ws://gateway"})
    return True


@plant("sent elsewhere", "clients asked to move by a stopping edge", whose="post")
def an_edge_stopping_without_a_word(notes, stay, events):
    if edges.check_told(notes, stay):
        events[:] = [e for e in events if e["connection"] != stay.name or e.get("got", {}).get("type") != "goodbye"]
        return True


@plant("sent elsewhere", "clients asked to move by a stopping edge", whose="post")
def a_stopping_edge_blaming_a_good_jwt(_notes, _stay, events):
    for index, event in enumerate(events):
        if event.get("got", {}).get("type") == "goodbye":
            events[index] = event | {"got": event["got"] | {"error": {"code": "expired"}}}
    return True


@plant("sent elsewhere", "clients closed by an edge with no gateway", whose="post")
def a_client_kept_by_an_edge_with_no_gateway(notes, stay, events):
    for fact in notes["facts"]:
        if fact["what"] == "stranded" and fact["url"] == stay.url and stay.times[0] < fact["began"] < stay.replaced:
            events[:] = [event for event in events if event["time"] < fact["began"]]
            add(events, stay, fact["time"], {"type": "heartbeat"})
            return True


@plant("signs of life", "frames through edges", whose="post")
def an_edge_falling_silent_with_a_gateway(notes, stay, events):
    for fault in notes["faults"]:
        if stay.spans(fault) and not edges.may_cut(notes, fault, stay) and fault["fault"] != "flood":
            start, end = fault["began"], fault["began"] + edges.SILENCE_S + 0.1
            events[:] = [event for event in events if "got" not in event or not start < event["time"] < end]
            return True


def names(notes, seen):
    """The sentinels' silences are waits, which not every run judges."""
    unjudged = () if notes["timed"] else ("signs of life",)
    return [name for name, (_, promise, needs, _) in PLANTERS.items() if seen[needs] and promise not in unjudged]


def is_caught(name, notes, events_of):
    """Whether the fault is found in some connection, as a breach of the right promise."""
    planter, promise, _, whose = PLANTERS[name]
    for caller, last in notes["sessions"].items():
        tape = events_of(caller) if whose in last else []
        for stay in edges.stays_in(notes, tape):
            events, spoiled = list(tape), dict(notes)
            try:
                if planter(spoiled, stay, events):
                    edges.check(spoiled, last, events)
            except Broken as broken:
                return broken.promise == promise
    return False
