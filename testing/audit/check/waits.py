"""Holds the sentinels' waits against the bounds in docs/, and every player's answers against the outages.

A fault lasts `from` before it is applied `to` when the cluster is whole again. It is surely in force from `began` until
`held`. Its `cost` says what it may do:

    nothing    no call fails
    failover   calls may fail, but every zone commits again in time
    resume     the same, with the longer time that a client has to find another gateway
    outage     as failover, but zones with most of their replicas among its victims stop, refuse, and say so
    anything   nothing is asked until it is over
"""

from bisect import bisect_left
from collections import Counter
from itertools import pairwise
from math import inf
from typing import NamedTuple

from .record import Broken

REFUSAL_S = 2  # C8.
ACK_S, VIEW_S = 3, 5  # performance.md, "Under faults".
EXPIRY_S = ACK_S  # No document says how soon. This is the shortest that any allows for anything under faults.
ENDINGS = "goodbye", "redirect"
SWITCH_S = 0.5  # A server takes a fault from its standard input, and does not say when it has.


class Call(NamedTuple):
    sent: float
    answered: float = inf
    answer: dict = {}


def calls_in(events, by_attempt=False):
    """Each call, from its first attempt to its first answer. Or each attempt, to its answer or its connection's end."""
    calls, endings = {}, {}
    for event in events:
        message, connection = event.get("sent") or event.get("got", {}), event["connection"]
        id = connection if by_attempt else connection.split(".")[0], message.get("number")
        if message.get("type") == "call":
            calls.setdefault(id, Call(event["time"]))
        elif message.get("type") == "answer" and not calls[id].answer:
            calls[id] = Call(calls[id].sent, event["time"], message)
        elif message.get("type") in ENDINGS and by_attempt:
            endings[connection] = event["time"], message
    return [call if call.answer else Call(call.sent, *endings.get(id[0], ())) for id, call in calls.items()]


def majorities_among(status, addresses):
    away = {node["id"] for node in status["nodes"] if node["address"] in addresses}
    return {zone["shard"] for zone in status["zones"] if len(away & {zone["writer"], *zone["followers"]}) >= 2}


def stopped_by(fault, notes):
    """The shards that it surely stopped, and those that it may have, since replicas can move."""
    if fault["cost"] != "outage":
        return set(), set()
    statuses = [fact for fact in notes["facts"] if fact["what"] == "status"]
    before = max((s for s in statuses if s["time"] < fault["from"]), key=lambda s: s["time"])
    after = min((s for s in statuses if s["time"] >= fault["to"]), key=lambda s: s["time"], default=before)
    first, last = (majorities_among(status, fault["of"]) for status in (before, after))
    return first & last, first | last


def check_outages(notes, events):
    """This judges no wait: however slow the machine, a shard without a majority commits nothing."""
    calls = calls_in(events)
    for fault in notes["faults"]:
        stopped, _ = stopped_by(fault, notes)
        for call in calls if stopped else []:
            is_inside = fault["began"] + SWITCH_S < call.sent and call.answered < fault["held"]
            if is_inside and call.answer.get("shard") in stopped:
                raise Broken("needs a majority", f"{call} was answered during {fault}")


class Watch:
    """One sentinel's record. It counts what it judged, and keeps the longest wait of each kind."""

    def __init__(self, notes, post, events):
        self.notes, self.post, self.events = notes, post, events
        self.calls = [call for call in calls_in(events) if call.sent >= notes["from"]]
        self.excuses = [f for f in notes["faults"] if f["cost"] == "anything" or post in stopped_by(f, notes)[1]]
        self.seen, self.longest = Counter(), Counter()

    def check(self):
        for fault in self.notes["faults"]:
            during = [call for call in self.calls if fault["from"] <= call.sent <= fault["to"]]
            if self.post in stopped_by(fault, self.notes)[0]:
                self.check_stopped(fault)
            elif fault["cost"] == "outage" and fault not in self.excuses:
                self.seen["calls beside a stopped shard"] += len(during)
            elif fault["cost"] == "nothing":
                for call in during:
                    if call.answer.get("outcome") != "committed":
                        raise Broken("no call fails", f"{call} failed during {fault}")
        self.check_progress()
        self.check_expiry()
        return self

    def check_stopped(self, fault):
        """A refusal speaks for one attempt, so each is judged, unless its JWT expired or it was handed over first."""
        first, last = fault["began"] + REFUSAL_S, fault["held"] - REFUSAL_S
        for attempt in calls_in(self.events, by_attempt=True):
            if first <= attempt.sent <= last:
                answer, wait_s = attempt.answer, attempt.answered - attempt.sent
                is_refused = answer.get("outcome") == "refused"
                is_excused = answer.get("type") == "redirect" or answer.get("error", {}).get("code") == "expired"
                if wait_s > REFUSAL_S or not (is_refused or is_excused):
                    raise Broken("refuses in time", f"{attempt} was not refused in time during {fault}")
                self.seen["calls refused by a stopped shard"] += is_refused
                self.note("a refusal", wait_s)
        told = (
            e["got"].get("shards", []) for e in self.events if "got" in e and fault["from"] < e["time"] < fault["held"]
        )
        if not any(self.post in shards for shards in told):
            raise Broken("stalls are told", f"the stream was not told of shard {self.post} during {fault}")

    def check_progress(self):
        commits = [call for call in self.calls if call.answer.get("outcome") == "committed"]
        for last, next in pairwise([self.notes["from"], *sorted(call.answered for call in commits), self.notes["to"]]):
            self.check_wait("a commit", last, next, ACK_S)
        for call in self.calls:
            self.check_wait("an answer", call.sent, call.answered, ACK_S)
        positions, times = [0], [0]
        for event in self.events:
            if (position := event.get("got", {}).get("frontier", {}).get(str(self.post), 0)) > positions[-1]:
                positions.append(position)
                times.append(event["time"])
        times.append(inf)
        for call in commits:
            self.check_wait("a view", call.sent, times[bisect_left(positions, call.answer["position"])], VIEW_S)

    def check_wait(self, what, start, end, bound_s):
        for excuse in self.excuses:
            if start < excuse["to"] and excuse["from"] < end:
                self.check_wait(what, start, excuse["from"], bound_s)
                return self.check_wait(what, excuse["to"], end, bound_s)
        faults = [fault for fault in self.notes["faults"] if start < fault["to"] and fault["from"] < end]
        most = max(faults, key=lambda fault: min(end, fault["to"]) - max(start, fault["from"]), default=None)
        cost = most["cost"] if most else "nothing"
        if end - start > (VIEW_S if cost == "resume" else bound_s):
            promise = "fails over in time" if cost in ("failover", "resume") else "carries on"
            raise Broken(promise, f"it waited {end - start:.1f} s for {what} from {start:.3f}, during {faults}")
        self.note(f"{what}, in faults of the kind '{cost}'", end - start)

    def check_expiry(self):
        expires = {e["connection"]: e["opened"].get("expires", inf) for e in self.events if "opened" in e}
        for event in self.events:
            message, late_s = event.get("got", {}), event["time"] - expires[event["connection"]]
            if message.get("type") == "frame" and late_s > EXPIRY_S:
                raise Broken("identity", f"{event['connection']} got a frame {late_s:.1f} s after its JWT expired")
            self.seen["connections ended with their JWTs"] += message.get("error", {}).get("code") == "expired"

    def note(self, what, wait_s):
        self.longest[what] = max(self.longest[what], wait_s)
