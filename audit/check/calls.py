"""Holds one player's calls and answers against the logs."""

from collections import Counter

from .driftmere import CALLS
from .record import CLOCK_ERROR_S, Broken


class Calls:
    def __init__(self, history, caller, seen):
        self.history, self.caller, self.seen = history, caller, seen
        self.made = {}  # By session and number.
        self.attempts, self.refusals = Counter(), Counter()
        self.answered, self.awaited, self.settled_below = set(), {}, Counter()

    def sent(self, connection, session, call, time_s):
        id = session, call["number"]
        self.made[id] = call
        self.attempts[id] += 1
        self.awaited[connection, call["number"]] = time_s
        self.settled_below[session] = max(self.settled_below[session], call["settled_below"])

    def got(self, connection, session, answer):
        id, outcome = (session, answer["number"]), answer["outcome"]
        if (connection, answer["number"]) not in self.awaited:
            raise Broken("true answers", f"{answer} answers nothing that waits on this connection")
        sent_s = self.awaited.pop((connection, answer["number"]))
        self.answered.add(id)
        self.seen[f"calls {outcome}"] += 1
        if outcome == "refused":
            self.refusals[id] += 1
            if answer["error"]["code"] not in (
                {"overloaded", "unavailable"}
                if self.made[id]["name"] in CALLS
                else {"unknown_name", "overloaded", "unavailable"}
            ):
                raise Broken("true answers", f"{self.made[id]} got {answer}")
        elif outcome == "unknown":
            shard, position, cause = self.history.calls.get((self.caller, *id), (None, None, {}))
            had_run = cause and self.history.shards[shard].times_s[position] < sent_s - CLOCK_ERROR_S
            if had_run and answer["number"] >= self.settled_below[session]:
                raise Broken("first answer", f"{self.made[id]} had run at {shard}:{position}, but got {answer}")
        else:
            shard, position, cause = self.history.calls.get((self.caller, *id), (None, None, {}))
            said = answer["value"] if outcome == "committed" else answer["reason"]
            if (shard, position) != (answer["shard"], answer["position"]) or cause.get(outcome, ...) != said:
                raise Broken("durable", f"the answer was {answer}, but the logs have {cause} at {shard}:{position}")
            self.seen["calls answered after a resend"] += self.attempts[id] > 1

    def finish(self):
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
