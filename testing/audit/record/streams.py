"""Holds every frame that one client got against the history."""

import bisect
import collections
import math
from collections.abc import Collection

import queries
from cluster import shunned
from history import SHARED, present

from definition import Change, Frame, differences, is_closing, unevenness

MARGIN = 0.3  # Seconds by which two transactions of different shards must differ to count as one after the other.
FILLS_A_FRAME = 3, 256  # This game takes more seconds, and more transactions, to make more changes than a frame holds.
Held = collections.namedtuple(
    "Held", "frontier floors results state shunned edition", defaults=({}, {}, {}, None, None, None)
)


def positions(frontier):
    return {int(shard): position for shard, position in frontier.items()}


class Stream:
    def __init__(self, history, findings, name):
        self.history, self.findings, self.name, self.seen = history, findings, name, findings.seen
        self.answered, self.asked, self.listening_since, self.stalls = collections.defaultdict(dict), {}, 0, []
        self.tags, self.writes, self.writes_before = {}, collections.defaultdict(list), {}

    def fail(self, promise, evidence, timed=False):
        self.findings.fail(promise, f"clients/{self.name}.jsonl:{self.line}: {evidence}", timed)

    def excuse(self, exception, evidence):
        self.findings.excuse(exception, f"clients/{self.name}.jsonl:{self.line}: {evidence}")

    def check(self):
        events = self.history.record.clients[self.name]
        tokens = {event["resumes"]: None for event in events if event["k"] == "open"} | {None: Held()}
        for self.line, event in enumerate(events, 1):
            kind, message = event["k"], event.get("m", {})
            kind = message.get("type", kind)
            if "edition" in message:
                self.edition, self.shunned = message["edition"], shunned(self.history.record.setup, message["edition"])
            if kind == "open":
                self.opening, self.held, self.is_resuming = (
                    event,
                    tokens[event["resumes"]],
                    event["resumes"] is not None,
                )
                self.waiting, self.leaving, self.failed, self.stalled, self.is_welcome = {}, set(), set(), [], False
                self.has_stalled, self.failed_before_frame = False, set()
                self.answered_before = dict.fromkeys(self.held.results, dict(self.answered[event["session"]]))
            elif kind == "subscribe":
                self.asked[message["id"]] = message["query"], message["args"]
                self.waiting[message["id"]] = dict(self.answered[self.opening["session"]])
                self.answered_before[message["id"]] = self.waiting[message["id"]]
                self.writes_before[message["id"]] = self.writes[self.opening["session"]][-50:]
            elif kind == "call":
                self.tags[message["number"]] = message["args"]["tag"]
            elif kind == "unsubscribe":
                self.leaving.add(message["id"])
            elif kind == "answer" and "shard" in message:
                self.writes[self.opening["session"]].append((self.tags.get(message.get("number")), self.opening))
                answered = self.answered[self.opening["session"]]
                answered[message["shard"]] = max(answered.get(message["shard"], 0), message["position"])
            elif kind == "welcome":
                if self.is_welcome or message["caller"] != self.opening["key"]:
                    self.fail("P1", f"a second welcome, or one for another player: {message}")
                self.is_welcome, self.listening_since = True, max(self.listening_since, event["t"])
            elif kind == "deaf":
                self.listening_since = max(self.listening_since, event["until"])
            elif kind == "garbled":
                self.fail("P1", f"a message cannot be read: {message}")
            elif kind == "redirect":
                self.fail("L4", "a redirect, though no server here redirects")
            elif kind == "stalled":
                self.stalls.append((event["t"], {*self.stalled, *message["shards"]}))
                self.stalled = message["shards"]
                self.has_stalled |= bool(self.stalled)
                self.seen["stalls"] += bool(self.stalled)
            elif kind == "subscription_failed":
                self.failed.add(message["id"])
                is_right = self.lacks_role(message["id"]) and message["error"]["code"] == "unauthorized"
                self.seen["queries refused for a role"] += is_right
                is_right or self.fail(
                    "P3",
                    f"an honest {self.asked[message['id']][0]} failed: {message}",
                    timed=message["error"]["code"] in ("limit", "overloaded", "unavailable"),
                )
            elif kind == "frame":
                if not self.frame(message, event["t"]):
                    return
                self.has_stalled, self.failed_before_frame = bool(self.stalled), set(self.failed)
                if message["n"] in tokens:
                    tokens[message["n"]] = self.held
            elif kind == "end":
                return self.finish(event)

    def query(self, id):
        return self.asked[id][0], queries.make(self.opening["key"], *self.asked[id], self.shunned)

    def is_redefined(self, ids):
        return self.held.shunned != self.shunned and any(self.asked[id][0] == "friends" for id in ids)

    def has_new_column(self, ids):
        """A query that shows all of a table's columns means something else once a publish has added one."""
        shows_all = any(self.asked[id][0] in ("bag", "inspect") for id in ids)
        return "growth" in self.history.record.extras and self.held.edition != self.edition and shows_all

    def may_be_cut(self, ids: Collection[int]) -> bool:
        return self.is_redefined(ids) or self.has_new_column(ids)

    def may_drop(self, id: int, frame: dict, time: float) -> bool:
        """Whether a redefined result held up another subscription, in a stall or by changes that fill a frame."""
        if not {*self.held.results, *self.waiting, *frame["ended"]} - self.failed_before_frame - {id}:
            return any(section["subscription"] != id for section in frame["sections"])
        if self.has_stalled:
            return True
        history, start, (seconds, transactions) = self.history, self.held.frontier, FILLS_A_FRAME
        since = max(history.shards[shard].times[at] for shard, at in start.items()) - history.record.skew
        had, head = history.cut(since), history.cut(time + history.record.skew)
        return time - since > seconds and sum(head.values()) - sum(had.values()) > transactions

    def lacks_role(self, id):
        return self.asked[id][0] == "inspect" and "gm" not in self.opening["roles"]

    def frame(self, frame, time):
        history, held = self.history, self.held
        start, frontier = held.frontier, positions(frame["frontier"])
        end = positions(frame["left"]) | frontier
        if beyond := [shard for shard in end if end[shard] > history.shards[shard].end]:
            if time < history.record.times["picture"]:
                self.fail("C2", f"the frame reaches {beyond[0]}:{end[beyond[0]]}, which the log never does")
            return False
        self.is_welcome or self.fail("P1", "a frame before the welcome")
        for shard, position in end.items():
            if position < max(start.get(shard, 0), held.floors.get(shard, 0)):
                self.fail(
                    "S1",
                    f"shard {shard} goes back to {position}, from {start.get(shard)} with the floor {held.floors.get(shard)}",
                )
            if behind := {
                other: at for other, at in history.shards[shard].needs[position].items() if end.get(other, at) < at
            }:
                self.fail("R2", f"{shard}:{position} needs {behind}, and the frame ends at {end}")
        for what in unevenness(history.logs, end):
            self.fail("R2", what)
        results = {id: result for id, result in held.results.items() if id not in self.failed}
        if self.opening.get("partial_resets") and not frame["reset"]:
            for id in (section["subscription"] for section in frame["sections"] if section["fresh"]):
                if id in results and self.may_be_cut([id]):
                    self.seen["results replaced alone"] += 1
                    self.waiting[id] = {}
                    del results[id]
        if frame["reset"]:
            self.reset(frame, time)
            self.waiting |= dict.fromkeys(results, {})
            results = {}
        elif self.is_redefined(results.keys() - set(frame["ended"])):
            self.fail("S6", "a query that the game has redefined goes on without a reset")
        elif results and start.keys() - end.keys():
            self.fail("S1", f"the frame's end lacks the shards {start.keys() - end.keys()}")
            end = start | end
        state, sections = history.state(frontier), {section["subscription"]: section for section in frame["sections"]}
        rows = {step.row: step for table in (held.state or {}).values() for step in table.values()}
        span = Frame(history.logs, rows, start, end)
        for id in sorted(results.keys() | sections.keys()):
            section = sections.get(id, {"fresh": False, "ops": []})
            if (
                id in self.failed
                or section["fresh"] == (id in results)
                or (section["fresh"] and id not in self.waiting)
            ):
                self.fail("P3", f"subscription {id} has a section that it should not have, or is wrongly fresh")
                continue
            if id in frame["ended"] and id not in sections:
                continue
            if self.lacks_role(id) and (section["ops"] or section["fresh"]):
                self.fail(
                    "A1",
                    f"subscription {id} requires a role that the connection lacks, and is shown {section['ops'][:1]}",
                )
            results[id], changes = self.apply(id, results.get(id, {}), section)
            for what in span.disorder(section["ops"]):
                self.fail("S1", f"in subscription {id}, {what}")
            if id in frame["ended"]:
                continue
            if not section["fresh"]:
                self.compare_changes(id, changes, span, state)
                self.compare_passing_aims(id, changes, end)
            else:
                self.compare_writes(id, state, frontier)
            self.compare_result(id, results[id], state, frontier, self.waiting.pop(id) if section["fresh"] else {})
        self.compare_wait(frame, time, end)
        for id in frame["ended"]:
            if id in results and self.opening.get("partial_resets") and self.may_be_cut([id]):
                self.waiting[id] = self.answered_before[id]
                self.seen["results dropped"] += id not in self.leaving
                if id not in self.leaving and not self.may_drop(id, frame, time):
                    self.fail("S2", f"the result of {self.asked[id][0]} {id} was dropped without cause")
            elif id not in self.leaving:
                self.fail("P3", f"subscription {id} was ended unasked")
            results.pop(id, None)
        if frame["reset"] and (late := held.results.keys() - results.keys() - self.failed - self.leaving):
            names = {self.asked[id][0] for id in late}
            self.fail("S6", f"the reset has no snapshot of {names}")
        used = (
            history.shards[shard].entries[at].get("reads", {}).get(str(SHARED), 0)
            for shard, at in frontier.items()
            if at
        )
        if SHARED in frontier and max(used, default=0) > frontier[SHARED]:
            self.fail(
                "R2", f"a zone of {frontier} has used a version of the shared tables that the frame does not show"
            )
        if len({step.value["v"] for step in state["ware"].values()}) > 1 and any(
            self.asked[id][0] == "catalogue" for id in results
        ):
            self.fail("R2", f"the catalogue shows part of one change from a file, at {SHARED}:{frontier[SHARED]}")
        floors = {
            shard: max(held.floors.get(shard, 0), start.get(shard, 0), end.get(shard, 0))
            for shard in {*held.floors, *start, *end}
        }
        self.held = Held(frontier, floors, results, state, self.shunned, self.edition)
        self.seen["frames"] += 1
        self.seen["frames through edges"] += self.opening["server"].startswith("edge")
        self.seen["resumes"] += self.is_resuming and not frame["reset"]
        self.is_resuming = False
        return True

    def compare_wait(self, frame, time, end):
        """A stream may wait for seconds only for a shard that it touches, and must then be told (L3, P4)."""
        ops = (
            op
            for section in frame["sections"]
            for op in section["ops"]
            if op.get("shard", SHARED) != SHARED and op["shard"] in self.held.frontier
        )
        since = max(
            self.listening_since,
            min((self.history.committed_by(op["shard"], op["position"]) for op in ops), default=time),
        )
        if time - since < 4:
            return
        faults = [
            (server, fault)
            for server, began, healed, fault in self.history.record.faults
            if began < time and healed > since - 2
        ]
        if all(server.startswith("node") for server, _ in faults):
            told = set(self.stalled).union(*(shards for at, shards in self.stalls if at > since))
            self.seen["long waits of streams"] += 1
            if not told & (end.keys() - {SHARED}):
                self.excuse(
                    "W4",
                    f"a committed change came {time - since:.1f} s late, at {end}. The client was told of stalls on {told}. Faults: {faults}",
                )

    def reset(self, frame, time):
        self.seen[f"resets ({frame['reset']})"] += 1
        shards, retention = self.history.shards, self.history.record.setup["retention"]
        missed = [
            next((log.times[at] for at in range(had + 1, log.end + 1) if not is_closing(log.entries[at])), time)
            for log, had in ((shards[shard], had) for shard, had in self.held.frontier.items())
        ]
        behind = time - min(missed, default=time)
        if frame["reset"] != "expired" and self.may_be_cut(self.held.results):
            return
        is_rotated = any(fact["what"] == "rotated" and fact["t"] < time for fact in self.history.record.facts)
        if is_rotated and (frame["reset"] == "bad_token" or (frame["reset"] == "expired" and behind < retention - 0.5)):
            return self.excuse("W16", f"the reset {frame['reset']}, {behind:.1f} s behind, after a new signing secret")
        if frame["reset"] == "bad_token" and any(map(self.lacks_role, self.held.results)):
            if others := [self.asked[id][0] for id in self.held.results if not self.lacks_role(id)]:
                self.fail(
                    "S6 (role)", f"{others} are cut, {behind:.1f} s behind, because another query has lost its role"
                )
        elif frame["reset"] != "expired" or behind < retention - 0.5 - 2 * self.history.record.skew:
            self.fail(
                "S6", f"the reset {frame['reset']} for an honest client that is {behind:.1f} s behind, of {retention}"
            )

    def apply(self, id, result, section):
        """The new result, and the changes, each with its shard, position and row."""
        result, changes = dict(result) if section["ops"] else result, []
        for op in section["ops"]:
            kind, row = op["op"], (op["table"], op["key"])
            cells = {name: value for name, value in op.get("row", {}).items() if name != "id"}
            if kind != "event" and (row in result) == (kind in ("insert", "enter")):
                self.fail("S3", f"{op} for a row that subscription {id} {'has' if row in result else 'lacks'}")
            old = result.get(row)
            if kind in ("remove", "leave"):
                result.pop(row, None)
            elif kind != "event":
                result[row] = present(result.get(row, {}) | cells)
            if kind in ("enter", "leave"):
                continue
            if section["fresh"]:
                self.fail("S1", f"{op} is in the snapshot of subscription {id}")
            change = Change(kind, None, present(cells)) if kind == "event" else Change(kind, old, result.get(row))
            changes.append(((op["shard"], op["position"], row), change))
            self.seen["events heard" if kind == "event" else "changes"] += 1
        return result, changes

    def compare_changes(self, id: int, changes: list[tuple[tuple, Change]], span: Frame, state: dict) -> None:
        (name, selects), owed = self.query(id), {}
        for due, unread in map(span.owed, selects):
            owed |= due
            if unread:
                self.fail("S2", f"{name} {id} reached the shards {unread}, which {span.end} lacks")
        is_aimed = any(select.path and select.named(self.held.state) != select.named(state) for select in selects)
        self.seen["frames in which an aiming column changed"] += is_aimed
        for flaw, verb, what in differences(owed, changes):
            promise = "S8" if verb == "event" else "S3" if flaw == "extra" else "S2"
            is_leak = flaw == "extra" and is_aimed
            self.fail("R7" if is_leak else promise, f"{name} {id}, from {span.start} to {span.end}: {what}")

    def compare_writes(self, id, state, frontier):
        """The strong form of S5: a snapshot has a write that left for another zone, and what an exchange's steps wrote."""
        name, selects = self.query(id)
        for tag, opening in self.writes_before.pop(id, ()):
            for step in self.history.effects.get(tag, ()):
                if step.is_in(frontier) or (step.op == "depart" and step.after and step.after.is_in(frontier)):
                    continue
                held = state[step.row[0]].get(step.row[1])
                if (
                    held
                    and (held.age or 0) >= (step.age or 0)
                    or (step.to if step.op == "depart" else step.shard) not in frontier
                ):
                    continue
                then = collections.defaultdict(dict, state | {step.row[0]: state[step.row[0]] | {step.row[1]: step}})
                if step.value and any(select.result(then) != select.result(state) for select in selects):
                    where = "this" if opening is self.opening else "an earlier"
                    self.fail(
                        "S5 (effects)",
                        f"the snapshot of {name} {id} at {frontier} lacks the {step} by {tag}, answered on {where} connection",
                    )

    def compare_passing_aims(self, id, changes, end):
        """The strong form of S8: an event is heard wherever the player clearly was, or whichever guild it was in, at that time."""
        (name, args), held, history = self.asked[id], self.held, self.history
        if name not in ("view", "decrees") or history.record.skew:
            return
        steps = queries.life(history, ("player", self.opening["key"]), held.state, end, held.frontier)
        heard = {key[:2] for key, change in changes if change.verb == "event"}
        for step, following in zip(steps, steps[1:]):
            first, last = (
                bisect.bisect(history.event_times, time) for time in (step.time + MARGIN, following.time - MARGIN)
            )
            for event in history.events_by_time[first:last] if step.value else ():
                if name == "view":
                    is_shout = event.row[0] == "shout" and event.room == step.room
                    is_due = is_shout and math.dist(event.point, step.point) < args["radius"] * 1000
                else:
                    is_due = event.row[0] == "decree" and event.owner == ("guild", step.value.get("guild"))
                is_passed = held.floors.get(event.shard, 0) < event.position <= end.get(event.shard, math.inf)
                if is_due and is_passed and (event.shard, event.position) not in heard:
                    self.fail("S8 (W9)", f"{name} {id} never heard the {event}, which it was aimed at since the {step}")

    def compare_result(self, id, result, state, frontier, answered):
        name, selects = self.query(id)
        true = {row: value for select in selects for row, value in select.result(state).items()}
        if result != true:
            wrong = {
                row: (result.get(row), true.get(row))
                for row in result.keys() | true.keys()
                if result.get(row) != true.get(row)
            }
            promise = (
                "R7"
                if selects[0].path and not selects[0].limit
                else "R6"
                if selects[0].limit and name != "closest"
                else "R1"
            )
            self.fail(promise, f"{name} {id} differs at {frontier}, as (shown, true): {wrong}")
        shards = set().union(*(select.shards(state) for select in selects))
        if shards - frontier.keys():
            self.fail("R2", f"{name} {id} touches {shards - frontier.keys()}, which {frontier} lacks")
        for row in (row for select in selects for row in select.followed(state)):
            if queries.is_lost(self.history, row, state, frontier):
                self.fail("R4", f"{name} {id} follows {row}, which is nowhere at {frontier}")
        if behind := [shard for shard in shards & frontier.keys() if frontier[shard] < answered.get(shard, 0)]:
            self.fail(
                "S5",
                f"the snapshot of {name} {id} at {frontier} is behind the answer at {behind[0]}:{answered[behind[0]]}",
            )
        centre = isinstance(selects[0], queries.Area) and selects[0].middle(state)
        self.seen["results in rooms"] += bool(centre and centre.room)
        self.seen["results that read their centre's row"] += bool(result) and isinstance(selects[0], queries.Stealthy)
        self.seen["results"] += 1
        self.seen["results at their limit"] += len(result) == selects[0].limit

    def finish(self, event):
        if not event["connected"] or self.stalled:
            return self.fail(
                "L1", f"long after the last fault the client has no connection, or is stalled on {self.stalled}"
            )
        for id in event["wanted"]:
            if id not in self.held.results:
                self.fail("L1", f"{self.asked[id][0]} {id} never got a result")
        cut = self.history.cut(self.history.record.times["picture"] - 4)
        if behind := {shard: at for shard, at in self.held.frontier.items() if at < cut[shard]}:
            self.fail("L1", f"the stream never caught up: it stands at {behind}")
