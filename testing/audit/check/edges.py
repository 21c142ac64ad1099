"""Holds the connections to edges against docs/protocol.md and docs/operating.

What goes through an edge meets every other check too. These are the promises about the connection itself.
"""

from collections import Counter
from dataclasses import dataclass, field
from itertools import pairwise
from math import inf

from .record import CLOCK_ERROR_S, Broken
from .waits import ACK_S

SILENCE_S = 1  # An edge sends something every 450 ms, and a client takes this much silence for a failure.


@dataclass
class Stay:
    """One connection to an edge. It ended between `alive` and `replaced`.

    A busy client reads late, so `alive` is when it sent the last call that was answered, and not when it read anything.
    """

    name: str
    url: str
    opened: float
    expires: float  # When its JWT stops being accepted.
    alive: float
    replaced: float = inf
    times: list = field(default_factory=list)
    messages: list = field(default_factory=list)

    def is_on(self, fault):
        return self.url.split("//")[1] in fault["of"]

    def spans(self, fault):
        return self.times[0] < fault["from"] and fault["held"] < self.alive

    def may_have_ended_in(self, fault):
        return self.alive < fault["to"] and fault["from"] < self.replaced

    def goodbyes(self):
        """When each came, and its code."""
        return [
            (time, got["error"]["code"]) for time, got in zip(self.times, self.messages) if got["type"] == "goodbye"
        ]


def stays_in(notes, events):
    """The connections that an edge welcomed."""
    stays, newest, sent = {}, {}, {}
    for event in events:
        name, time = event["connection"], event["time"]
        if opened := event.get("opened"):
            if last := stays.get(newest.get(opened["session"])):
                last.replaced = time
            newest[opened["session"]] = name
            if opened["url"] in notes["edges"]:
                stays[name] = Stay(name, opened["url"], time, opened.get("expires", inf), time)
        elif stay := stays.get(name):
            if got := event.get("got"):
                stay.times.append(time)
                stay.messages.append(got)
                stay.alive = max(stay.alive, sent.get((name, got.get("number")), 0))
            elif event["sent"]["type"] == "call":
                sent[name, event["sent"]["number"]] = time
    return [stay for stay in stays.values() if stay.messages and stay.messages[0]["type"] == "welcome"]


def may_cut(notes, fault, stay):
    """Whether the fault hit this very edge, or left no gateway that could serve it."""
    victims = set(fault["of"])
    return stay.is_on(fault) or any(addresses and victims >= set(addresses) for addresses in notes["tiers"].values())


def check(notes, last, events):
    """Counts what it saw. `last` says what kind of player this is."""
    seen = Counter()
    for stay in stays_in(notes, events):
        types = Counter(message["type"] for message in stay.messages)
        if types["welcome"] > 1 or types["redirect"]:
            raise Broken("unseen moves", f"{stay.name} at {stay.url} got {dict(types)}")
        seen["frames through edges"] += types["frame"]
        seen["answers through edges"] += types["answer"]
        if last.get("is_resident") and notes["faults"]:
            check_kept(notes, stay, seen)
            check_told(notes, stay)
        if "post" in last:
            seen["clients asked to move by a stopping edge"] += check_told(notes, stay)
            if notes["timed"]:
                check_stranded(notes, stay, seen)
                check_silences(notes, stay)
    return seen


def check_kept(notes, stay, seen):
    """A resident never hangs up, except to ask again for a subscription that has failed."""
    for fault in notes["faults"]:
        seen["connections kept through a gateway's fault"] += stay.spans(fault) and fault["cost"] == "resume"
        seen["connections kept through a node's fault"] += stay.spans(fault) and fault["cost"] in ("failover", "outage")
    if stay.replaced == inf or any(may_cut(notes, f, stay) and stay.may_have_ended_in(f) for f in notes["faults"]):
        return
    if any(message["type"] == "subscription_failed" for message in stay.messages):
        seen["residents who left for a failed subscription"] += 1
        return
    met = [fault for fault in notes["faults"] if stay.may_have_ended_in(fault)]
    raise Broken("one connection", f"{stay.name} at {stay.url} ended after {stay.alive:.3f}, during {met}")


def check_told(notes, stay):
    """An edge that stops asks each client to move, unless its JWT expires first. Returns whether this one was asked."""
    is_told = any(code == "unavailable" for _, code in stay.goodbyes())
    has_expired = any(code == "expired" and time > stay.expires - CLOCK_ERROR_S for time, code in stay.goodbyes())
    for fault in notes["faults"]:
        was_open = stay.times[0] < fault["from"] < stay.times[-1] + SILENCE_S and stay.may_have_ended_in(fault)
        if fault["fault"] in ("edge stopped", "host stopped") and stay.is_on(fault) and was_open:
            if not (is_told or has_expired):
                raise Broken("sent elsewhere", f"{stay.name} was not asked to move during {fault}")
            return is_told
    return False


def check_stranded(notes, stay, seen):
    """An edge that has no gateway closes its clients in time."""
    codes = {code for _, code in stay.goodbyes()}
    for fact in notes["facts"]:
        if fact["what"] == "stranded" and fact["url"] == stay.url and stay.times[0] < fact["began"] < stay.replaced:
            if min(stay.times[-1], stay.replaced) > fact["began"] + ACK_S:
                raise Broken("sent elsewhere", f"{stay.name} was kept by an edge with no gateway: {fact}")
            seen["clients closed by an edge with no gateway"] += "unavailable" in codes


def check_silences(notes, stay):
    """A sentinel that hangs up without a goodbye has met a silence too, which lasted until its next connection."""
    is_abandoned = stay.replaced < inf and not stay.goodbyes()
    for start, end in pairwise(stay.times + [stay.replaced] * is_abandoned):
        if end - start > SILENCE_S and notes["from"] < start and end < notes["to"]:
            met = [fault for fault in notes["faults"] if start < fault["to"] and fault["from"] < end]
            if not any(may_cut(notes, fault, stay) or fault["fault"] == "flood" for fault in met):
                raise Broken("signs of life", f"{stay.name} heard nothing for {end - start:.1f} s, during {met}")


def count(notes):
    """What the edges and the status say that the run has exercised."""
    seen = Counter()
    for fact in {fact["process"]: fact for fact in notes["facts"] if fact["what"] == "moves"}.values():
        seen["hand-overs by edges"] += int(fact["hand_overs"])
        seen["failovers by edges"] += int(fact["failovers"])
    for status in (fact for fact in notes["facts"] if fact["what"] == "status"):
        threads = Counter(gateway["url"] for gateway in status["gateways"] if gateway["clients"])
        seen["statuses with clients on several threads of a gateway"] += max(threads.values(), default=0) > 1
    return seen
