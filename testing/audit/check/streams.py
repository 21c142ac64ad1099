"""Holds all of one player's connections against the history, each from what its token stood for."""

from collections import Counter
from math import inf

from . import frames, later, newcomers, queries
from .calls import Calls
from .frames import Held
from .record import CLOCK_ERROR_S, GUESTS, Broken, positions

FAR_WRONG_S = 600  # No fault holds a welcome up for so long.
LEEWAY_S = 30
PASSING_ERRORS = ("unavailable", "overloaded", "limit")


def check(history, caller, events, last):
    """Counts what it saw. `last` is the player's session and what it wanted at the end."""
    seen = Counter()
    calls, connections, newest = Calls(history, caller, seen, last), {}, None
    hellos = (event["sent"] for event in events if event.get("sent", {}).get("type") == "hello")
    tokens = {hello.get("token"): None for hello in hellos} | {
        e["opened"].get("corrupt"): None for e in events if "opened" in e
    }
    for number, event in enumerate(events, 1):
        try:
            if "opened" in event:
                connection = connections[event["connection"]] = Connection(calls, tokens, event)
                newest = connection if connection.session == last["session"] else newest
            elif "sent" in event:
                connections[event["connection"]].sent(event["sent"], event["time"])
            else:
                connections[event["connection"]].got(event["got"], event["time"])
        except Broken as broken:
            raise Broken(broken.promise, f"player-{caller}.jsonl:{number}: {broken.evidence}") from None
    calls.finish()
    check_caught_up(history, caller, newest.held, last["wanted"])
    if newest.stalled:
        raise Broken("stalls are told", f"the stream was left waiting for {newest.stalled}")
    newcomers.check_tape(history, caller, events)
    return seen + later.check_leases(history, caller, events)


def check_caught_up(history, caller, held, wanted):
    state = history.true_state({number: shard.end for number, shard in enumerate(history.shards)})
    for id in wanted:
        if id not in held.queries or held.results[id] != held.queries[id].result(state):
            raise Broken("recovers", f"subscription {id} of {caller} never caught up, and is at {held.frontier}")


class Connection:
    def __init__(self, calls, tokens, event):
        self.calls, self.tokens = calls, tokens
        self.history, self.caller, self.seen = calls.history, calls.caller, calls.seen
        self.name, self.opening, self.session = event["connection"], event["opened"], event["opened"]["session"]
        self.held, self.answered = Held(), {}
        self.asked, self.at_least = {}, {}  # Subscriptions without snapshots, and the answers known when each was made.
        self.leaving, self.failed = set(), set()
        self.welcomed = self.resuming = self.inscrutable = self.has_streamed = self.was_refused_early = False
        self.stalled, self.edition = [], None
        self.dishonest = bool({"corrupt", "stolen"} & self.opening.keys())

    def ask(self, id, query, args):
        self.asked[id] = queries.make(self.history, self.caller, query, args)
        self.at_least[id] = dict(self.answered)

    def sent(self, message, time_s):
        match message["type"]:
            case "hello":
                self.answered, self.resuming = positions(message["answered"]), "token" in message
                if "stolen" in self.opening:
                    for id, subscription in self.opening["stolen"].items():
                        self.ask(int(id), **subscription)
                elif self.resuming:
                    self.held = self.tokens[self.opening.get("corrupt", message["token"])]
                    if self.held is None:
                        raise Broken("no gaps or repeats", "it resumes from a frame that never came")
            case "subscribe":
                self.ask(message["id"], message["query"], message["args"])
            case "unsubscribe":
                self.leaving.add(message["id"])
            case "call":
                self.calls.sent(self.name, self.session, message, time_s)

    def check_opening(self, message):
        """The first message is a welcome or a goodbye, and only a goodbye may come after refusals of calls.

        In binary, heartbeats may come before those."""
        if message["type"] == "heartbeat" and message.get("is_binary"):
            return
        if message["type"] == "answer" and message["outcome"] == "refused":
            self.was_refused_early = True
        elif message["type"] not in ("welcome", "goodbye"):
            raise Broken("well formed", f"the first message is a {message['type']}")
        elif message["type"] == "welcome" and self.was_refused_early:
            raise Broken("well formed", "a refusal came before the welcome")

    def got(self, message, time_s):
        self.seen["binary messages in pieces"] += "pieces" in message
        if "schema" in message:
            stamp = next(call for call in message["schema"]["calls"] if call["name"] == "stamp")
            self.edition = stamp["params"][0]["default"]
        if not self.welcomed:
            self.check_opening(message)
        match message["type"]:
            case "welcome":
                is_bad = self.opening.get("bad_credential", inf) + LEEWAY_S < message["time"] / 1e6
                if is_bad or message["caller"] != self.caller:
                    raise Broken("identity", f"{self.opening} was welcomed as {message['caller']}")
                self.welcomed = True
                self.seen["welcomes of guests"] += self.caller in GUESTS
                if abs(message["time"] / 1e6 - time_s) > FAR_WRONG_S:
                    raise Broken("well formed", f"{self.opening} was welcomed at {time_s} with the time {message['time']}")
                is_far_wrong = self.history.skew_s("gateway", time_s, time_s) > FAR_WRONG_S
                self.seen["welcomes while a gateway's clock was far wrong"] += is_far_wrong
            case "garbled":
                raise Broken("well formed", f"{message}")
            case "goodbye":
                self.goodbye(message["error"], time_s)
            case "answer":
                self.calls.got(self.name, self.session, message, time_s)
                if "position" in message:
                    self.answered[message["shard"]] = max(self.answered.get(message["shard"], 0), message["position"])
            case "subscription_failed":
                if message["error"]["code"] not in PASSING_ERRORS and "corrupt" not in self.opening:
                    raise Broken("recovers", f"a good subscription failed: {message}")
                self.failed.add(message["id"])
            case "frame" if not self.inscrutable:
                self.frame(message, time_s)
            case "redirect":
                self.seen["hand-overs" if self.has_streamed else "redirects before any frame"] += 1
            case "stalled":
                self.stalled = message["shards"]
                self.seen["stalls"] += bool(self.stalled)

    def goodbye(self, error, time_s):
        if "bad_credential" in self.opening:
            self.seen["bad credentials turned away"] += error["code"] == "unauthorized"
        elif "corrupt" in self.opening:
            self.seen["corrupt tokens turned away"] += error["code"] == "protocol"
        elif error["code"] == "expired" and time_s < self.opening.get("expires", inf) - LEEWAY_S - CLOCK_ERROR_S:
            raise Broken("identity", f"{self.opening} was ended before its JWT expired")
        elif error["code"] in ("protocol", "unauthorized"):
            raise Broken("recovers", f"an honest client was turned away for good: {error}")

    def frame(self, frame, time_s):
        held, reset = self.held, frame["reset"]
        self.check_reset(reset, time_s)
        if "corrupt" in self.opening:
            # Its queries or its floors may have become anything, but it can resume only from where it truly was.
            self.inscrutable, held = True, held._replace(floors={})
            if reset:
                return
        if reset:
            self.asked |= held.queries
        self.asked = {id: query.in_edition(self.edition) for id, query in self.asked.items()}
        going_on = {id: query for id, query in held.queries.items() if id not in self.failed}
        self.held = frames.follow(self.history, held._replace(queries=going_on), frame, self.asked, self.seen)
        for id in frame["ended"]:
            if id not in self.leaving:
                raise Broken("no gaps or repeats", f"subscription {id} was ended unasked")
        for section in frame["sections"]:
            if section["fresh"]:
                self.check_snapshot(section["subscription"])
        if frame["token"] in self.tokens:
            self.tokens[frame["token"]] = self.held
        self.seen["frames"] += 1
        self.seen["frames in binary"] += frame["token"].startswith("[")
        self.seen["frames that left a shard"] += bool(frame["left"])
        self.seen["resumes"] += self.resuming and not reset
        if me := self.held.state.get(("player", self.caller)):
            shards = {op["shard"] for section in frame["sections"] for op in section["ops"] if "shard" in op}
            is_far = any(self.history.world.are_far(me.shard, shard) for shard in shards)
            self.seen["frames with changes far from their player"] += is_far
        self.resuming, self.has_streamed = False, True

    def check_reset(self, reset, time_s):
        if self.resuming and "stolen" in self.opening and reset != "bad_token":
            raise Broken("bad tokens", f"another player's token got the reset {reset}")
        is_redefined = any(query is not query.in_edition(self.edition) for query in self.held.queries.values())
        if is_redefined and not reset:
            raise Broken("redefined", f"a query went on as it was, in edition {self.edition}")
        if not reset:
            return
        self.seen[f"resets for {reset}{'' if self.resuming else ', in mid-stream'}"] += 1
        if reset == "expired":
            shards = self.history.shards
            missed = [shards[shard].first_missed_s(at) for shard, at in self.held.frontier.items()]
            behind_s = time_s - min([time_s, *missed])
            error_s = CLOCK_ERROR_S + self.history.skew_s("node", time_s - 2 * self.history.world.retention_s, time_s)
            if behind_s < self.history.world.retention_s - error_s:
                raise Broken("resumes", f"expired at {self.held.frontier}, only {behind_s:.1f} s behind")
        elif reset == "bad_token":
            if not self.resuming:
                raise Broken("resumes", "a stream that was not starting from a token got the reset bad_token")
            if not (self.dishonest or is_redefined):
                raise Broken("resumes", "an honest client got the reset bad_token")
        elif not (reset == "redefined" and is_redefined):
            raise Broken("resumes", f"the reset {reset} has no cause, in edition {self.edition}")

    def check_snapshot(self, id):
        query, frontier = self.asked.pop(id), self.held.frontier
        answered = self.at_least.get(id, {})
        if id in self.held.queries:
            for shard in query.shards(self.held.state, frontier):
                if frontier[shard] < answered.get(shard, 0):
                    raise Broken("own writes", f"the snapshot of {id} at {frontier} is behind the answers {answered}")
        self.seen["snapshots"] += 1
