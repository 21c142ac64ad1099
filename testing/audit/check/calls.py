"""Holds one player's calls and answers against the logs."""

from collections import Counter, defaultdict
from math import inf

from . import driftmere, post
from .record import Broken

REMEMBERED = 1024
GUEST_CALLS_A_SECOND, GUEST_CALLS_AT_ONCE = 1000, 4096
HOLD_S = 1.5  # A gateway holds a call for this long before it refuses it for want of a writer.
TAPE_ERROR_S = 0.0005  # A tape has whole milliseconds.


class Calls:
    def __init__(self, history, caller, seen, last):
        self.history, self.caller, self.seen, self.last = history, caller, seen, last
        self.taken = defaultdict(list)  # By connection: each call that ran, and when it was sent and answered.
        self.made = {}  # By session and number.
        self.attempts, self.refusals = Counter(), Counter()
        self.answered, self.awaited, self.settled_below = set(), {}, Counter()

    def sent(self, connection, session, call, time_s):
        id = session, call["number"]
        self.made[id] = call
        self.attempts[id] += 1
        self.awaited[connection, call["number"]] = time_s
        self.settled_below[session] = max(self.settled_below[session], call["settled_below"])

    def got(self, connection, session, answer, time_s):
        id, outcome = (session, answer["number"]), answer["outcome"]
        if (connection, answer["number"]) not in self.awaited:
            raise Broken("true answers", f"{answer} answers nothing that waits on this connection")
        sent_s = self.awaited.pop((connection, answer["number"]))
        self.answered.add(id)
        self.seen[f"calls {outcome}"] += 1
        if outcome == "refused":
            self.refusals[id] += 1
            self.seen[f"calls refused as {answer['error']['code']}"] += 1
            if answer["error"]["code"] not in self.fitting_codes(self.made[id]):
                raise Broken("true answers", f"{self.made[id]} got {answer}")
        elif outcome == "unknown":
            shard, position, cause = self.history.calls.get((self.caller, *id), (None, None, {}))
            ran_s = self.history.shards[shard].times_s[position] if cause else sent_s
            had_run = ran_s < sent_s - self.history.clock_error_s(ran_s)
            is_too_old = (session, answer["number"] + REMEMBERED) in self.made and "floods" in self.last
            # A server that has moved the client and sent the call again must report that attempt's refusal as unknown.
            may_be_a_refusal = time_s - sent_s >= HOLD_S and self.met_a_fault(sent_s, time_s)
            self.seen["calls that had run, answered unknown for a refusal"] += had_run and may_be_a_refusal
            if had_run and answer["number"] >= self.settled_below[session] and not (is_too_old or may_be_a_refusal):
                raise Broken("first answer", f"{self.made[id]} had run at {shard}:{position}, but got {answer}")
        else:
            shard, position, cause = self.history.calls.get((self.caller, *id), (None, None, {}))
            said = answer["value"] if outcome == "committed" else answer["reason"]
            if (shard, position) != (answer["shard"], answer["position"]) or cause.get(outcome, ...) != said:
                raise Broken("durable", f"the answer was {answer}, but the logs have {cause} at {shard}:{position}")
            self.seen["calls answered after a resend"] += self.attempts[id] > 1
            self.taken[connection].append((answer["number"], sent_s, time_s))

    def met_a_fault(self, sent_s, answered_s):
        """Whether a fault that may make calls fail was in force during some of this wait."""
        return any(f["cost"] != "nothing" and f["from"] < answered_s and sent_s < f["to"] for f in self.history.faults)

    def fitting_codes(self, call):
        codes = {"overloaded", "unavailable"}
        if call["name"] not in driftmere.CALLS | post.CALLS:
            codes.add("unknown_name")
        if "floods" in self.last:
            codes.add("limit")
        return codes

    def check_rate(self):
        """In every window, by a bucket that gives the gateway the benefit of the time between a call and its answer."""
        for connection, times in self.taken.items():
            self.seen["guests' floods of two bursts or more"] += len(times) >= 2 * GUEST_CALLS_AT_ONCE
            least = inf
            for count, (_, sent_s, answered_s) in enumerate(sorted(times)):
                least = min(least, count - GUEST_CALLS_A_SECOND * (sent_s - TAPE_ERROR_S))
                beyond = count + 1 - GUEST_CALLS_A_SECOND * (answered_s + TAPE_ERROR_S) - least
                if beyond > GUEST_CALLS_AT_ONCE:
                    raise Broken("limits", f"{connection}, a guest's, made {beyond:.0f} calls beyond its rate")

    def finish(self):
        if self.last.get("is_guest"):
            self.check_rate()
        for (caller, *id), (shard, position, cause) in self.history.calls.items():
            if caller != self.caller:
                continue
            call = self.made.get(tuple(id), {})
            if (call.get("name"), call.get("args")) != (cause["name"], cause["args"]):
                raise Broken("identity", f"{shard}:{position} ran {cause}, but the player sent {call}")
            if self.refusals[*id] == self.attempts[*id]:
                raise Broken("refusals", f"every attempt at {call} was refused, but it ran at {shard}:{position}")
        for id in self.made.keys() - self.answered:
            raise Broken("recovers", f"{self.made[id]} was never answered")
