"""What the logs say happened: each row's life, and the true state at any frontier.

The logs are replayed in an order in which every cause comes before its effect, and checked on the way.
What a position needs of other shards is worked out here. The log's own `needs` only says how late a gateway
may let a shard join a frame.
"""

from collections import Counter, defaultdict, deque
from math import inf

from definition import Logs, home_zone, is_closing

from . import driftmere
from .post import UNWRITTEN, Post
from .record import CLOCK_ERROR_S, CONFIRMED_WITHIN_S, Broken, millimetres, row_of

SAVE_EVERY = 16


def named(columns):
    """A log gives columns by name, also just after a publish."""
    if any(map(str.isdigit, columns)):
        raise Broken("well formed", f"a log gives a column by its number: {columns}")
    return columns


def whole(row):
    """From a change, or a line of a picture."""
    return {"id": row["key"]} | (UNWRITTEN if row["table"] == "courier" else {}) | named(row["columns"])


class Step:
    """One event in a row's life: insert, update, delete, depart or arrive. `value` is the row after it."""

    __slots__ = "row op shard position to value public point owner before after age".split()

    def __init__(self, change, shard, position, before):
        self.row, self.op, self.to = row_of(change), change["op"], change.get("to")
        self.shard, self.position = shard, position
        self.before, self.after, self.age = before, None, before.age + 1 if before else 0
        self.value = self.public = self.point = self.owner = None
        if self.op != "delete":
            self.value = before.value | named(change["columns"]) if self.op == "update" else whole(change)
            self.public = {name: value for name, value in self.value.items() if name[:4] not in ("gold", "mark")}
            at = self.value["at"]
            self.point, self.owner = (millimetres(at), None) if "x" in at else (None, at["key"])

    def is_in(self, frontier):
        return self.position <= frontier.get(self.shard, -1)

    def __repr__(self):
        return f"{self.op} of {self.row} at {self.shard}:{self.position}"


class Shard:
    """One log, as the steps of each transaction, and a copy of the state every so often."""

    def __init__(self, count):
        self.held, self.leaving = {}, {}
        self.steps, self.releases, self.times_s, self.stamps = [[]], [[]], [0], [0]
        self.needs = [(0,) * count]
        self.saved = [({}, {})]
        self.closings = set()

    @property
    def end(self):
        return len(self.steps) - 1

    def first_missed_s(self, position: int) -> float:
        """The time of the first later transaction that is no closing."""
        return next((self.times_s[at] for at in range(position + 1, self.end + 1) if at not in self.closings), inf)

    def append(self, steps, releases, needs, time_s):
        self.steps.append(steps)
        self.releases.append(releases)
        last = self.needs[-1]
        self.needs.append(tuple(max(old, needs.get(shard, 0)) for shard, old in enumerate(last)) if needs else last)
        self.times_s.append(time_s)
        self.apply(self.end, self.held, self.leaving)
        if self.end % SAVE_EVERY == 0:
            self.saved.append((dict(self.held), dict(self.leaving)))

    def apply(self, position, held, leaving):
        for step in self.steps[position]:
            if step.op in ("delete", "depart"):
                held.pop(step.row, None)
            else:
                held[step.row] = step
            if step.op == "depart":
                leaving[step] = None
        for departure in self.releases[position]:
            del leaving[departure]

    def at(self, position):
        held, leaving = map(dict, self.saved[position // SAVE_EVERY])
        for later in range(position - position % SAVE_EVERY + 1, position + 1):
            self.apply(later, held, leaving)
        return held, leaving


class History:
    def __init__(self, world, transactions, skews=(), faults=()):
        self.world, self.skews, self.faults, self.seen = world, skews, faults, Counter()
        self.post = Post(self.seen)
        count = world.columns * world.rows
        self.shards = [Shard(count) for _ in range(count)]
        self.first, self.last = {}, {}  # Each row's steps.
        self.departures = {}  # By shard, destination, seq and row, until they are released.
        self.last_left = defaultdict(dict)  # Where each row last departed from each shard.
        self.posted = defaultdict(deque)  # Messages that are under way.
        self.given_up = []  # Those that were returned or died where their rows were not.
        self.calls, self.last_number = {}, {}
        self.lives = defaultdict(list)
        self.replay(transactions)
        self.logs = Logs(
            stamps=lambda shard: self.shards[shard].stamps,
            steps=lambda shard, position: self.shards[shard].steps[position],
            life=self.lives.__getitem__,
            home=lambda row: home_zone(row[1], count),
            state=lambda frontier: self.rows_at(frontier)[0],
            shared_shard=count,
        )

    def replay(self, transactions):
        waiting = [deque() for _ in self.shards]
        for transaction in transactions:
            waiting[transaction["shard"]].append(transaction)
        while any(waiting):
            before = sum(map(len, waiting))
            for queue in waiting:
                while queue and (needs := self.causes(queue[0])) is not None:
                    self.commit(queue.popleft(), needs)
            if before == sum(map(len, waiting)):
                stuck = [(q[0]["shard"], q[0]["position"], q[0]["cause"]["kind"]) for q in waiting if q]
                raise Broken(
                    "moved once", f"an arrival, release or message has no cause, or came twice: one of {stuck}"
                )

    def causes(self, transaction):
        """What the transaction needs of other shards, or None if that has not been replayed yet."""
        shard, cause, needs = transaction["shard"], transaction["cause"], []
        if transaction["position"] != self.shards[shard].end + 1:
            raise Broken("log order", f"shard {shard} has {transaction['position']} after {self.shards[shard].end}")
        for change in transaction["changes"]:
            row = row_of(change)
            if change["op"] == "arrive":
                last = self.last.get(row)
                if not last or last.to != shard:
                    return None
                needs += self.last_left[row].items()
            elif change["op"] == "release":
                departure = self.departures.get((shard, change["to"], change["seq"], row))
                if not departure or not departure.after:
                    return None
                needs.append((departure.after.shard, departure.after.position))
        if cause["kind"] == "message":
            message, posted = cause["message"], self.posted.get(delivery(cause["message"], shard))
            if not posted:
                return None
            needs += [posted[0][:2], (message["id"]["shard"], message["id"]["position"])]
        return dict(sorted(needs))

    def commit(self, transaction, needs):
        shard, position, cause = transaction["shard"], transaction["position"], transaction["cause"]
        steps, releases = [], []
        for change in transaction["changes"]:
            if change["op"] == "release":
                releases.append(self.departures.pop((shard, change["to"], change["seq"], row_of(change))))
            else:
                steps.append(self.step(change, shard, position))
        if cause["kind"] == "message":
            sent = self.posted[delivery(cause["message"], shard)].popleft()[2]
            if any(sent[name] != value for name, value in cause["message"].items()):
                raise Broken("messages once", f"{shard}:{position} got {cause['message']}, but {sent} was sent")
            self.seen[f"messages {cause['fate']}"] += 1
            row, sender = row_of(sent["from" if sent["returning"] else "to"]), sent["id"]
            is_passed_on = any(it["via"] != shard for it in transaction.get("sent", []))
            if cause["fate"] == "forwarded" and row in self.shards[shard].held and is_passed_on:
                raise Broken("whole", f"{shard}:{position} holds {row}, but passed its message to another shard")
            if cause["fate"] in ("returned", "dead") and row not in self.shards[shard].held:
                sent_s = self.shards[sender["shard"]].times_s[sender["position"]]
                self.given_up.append((row, sent_s, transaction["time"] / 1e6, f"{shard}:{position}"))
        if cause["kind"] == "call":
            self.call(cause, shard, position)
        if Post.rules(cause):
            self.post.check(transaction, self.shards[shard].held, steps)
        else:
            driftmere.check(transaction, self.shards[shard].held, steps, self.world)
        for message in transaction.get("sent", []):
            self.posted[delivery(message, message["via"])].append((shard, position, message))
        self.shards[shard].append(steps, releases, needs, transaction["time"] / 1e6)
        self.shards[shard].stamps.append(transaction["stamp"])
        if is_closing(transaction):
            self.shards[shard].closings.add(position)
        self.seen["transactions"] += 1

    def step(self, change, shard, position):
        row, op, old = row_of(change), change["op"], change.get("old")
        before = self.last.get(row)
        if op == "insert" or (op == "depart" and old is None):
            if before:
                raise Broken("moved once", f"{shard}:{position} makes {row} again, after the {before}")
        elif op != "arrive" and row not in self.shards[shard].held:
            raise Broken("moved once", f"{shard}:{position} changes {row}, which it does not hold")
        elif any(before.value[name] != value for name, value in named(old or {}).items()):
            raise Broken("durable", f"{shard}:{position} found {row} as {old}, but the {before} left {before.value}")
        step = self.last[row] = Step(change, shard, position, before)
        if op == "arrive" and step.value != before.value:
            raise Broken("moved once", f"the {step} has {step.value}, but {before.value} departed")
        if step.point and self.world.shard_of(*step.point) != (step.to if op == "depart" else shard):
            raise Broken("moved once", f"the {step} puts {step.point} in the wrong zone")
        if before:
            before.after = step
        self.first.setdefault(row, step)
        self.lives[row].append(step)
        if op == "depart":
            self.departures[shard, step.to, change["seq"], row] = step
            self.last_left[row][shard] = position
            self.seen[f"crossings of {row[0]}s"] += 1
            self.seen["teleports of players"] += bool(
                before and row[0] == "player" and self.world.are_far(shard, step.to)
            )
        return step

    def call(self, cause, shard, position):
        session, number = (cause["id"]["caller"], cause["id"]["session"]), cause["id"]["number"]
        if (*session, number) in self.calls:
            raise Broken(
                "at most once", f"{cause['id']} ran at {shard}:{position} and at {self.calls[*session, number][:2]}"
            )
        turn = *session, row_of(cause["row"])
        if number < self.last_number.get(turn, 0):
            raise Broken("call order", f"{cause['id']} ran at {shard}:{position}, after {self.last_number[turn]}")
        self.calls[*session, number] = shard, position, cause
        self.last_number[turn] = number

    def time_of(self, step):
        return self.shards[step.shard].times_s[step.position]

    def skew_s(self, role, start_s, end_s):
        """The most that the clock of a gateway, or of a node that could write, was put wrong by between these times."""
        skews = [
            skew for skew in self.skews if skew["role"] == role and skew["began"] < end_s and start_s < skew["time"]
        ]
        errors_s = (abs(skew["seconds"]) for skew in skews)
        return max((error_s for error_s in errors_s if role != "node" or error_s <= CONFIRMED_WITHIN_S), default=0)

    def clock_error_s(self, logged_s):
        """How far a time in a log may be from the players' clock."""
        reach_s = self.skew_s("node", 0, inf) + CLOCK_ERROR_S
        return CLOCK_ERROR_S + self.skew_s("node", logged_s - reach_s, logged_s + reach_s)

    def true_state(self, frontier):
        """Each row's last step, as testing/checker/frames.md defines it, at a consistent frontier."""
        self.check_consistent(frontier)
        state, count = self.rows_at(frontier)
        if count != len(state):
            raise Broken("one place", f"a row is in two places at {frontier}")
        return state

    def rows_at(self, frontier: dict[int, int]) -> tuple[dict[tuple[str, int], Step], int]:
        """Each row's last step, and how many rows there are if one that is in two places counts twice."""
        state, count = {}, 0
        for shard, position in frontier.items():
            held, leaving = self.shards[shard].at(position)
            moving = [
                step for step in leaving if step.to in frontier and not (step.after and step.after.is_in(frontier))
            ]
            state.update(held)
            state.update((step.row, step) for step in moving)
            count += len(held) + len(moving)
        return state, count

    def check_consistent(self, frontier):
        for shard, position in frontier.items():
            if position > self.shards[shard].end:
                raise Broken("durable", f"{shard}:{position} was shown, but that log ends at {self.shards[shard].end}")
            needs = self.shards[shard].needs[position]
            for other, reached in frontier.items():
                if reached < needs[other]:
                    raise Broken("consistent", f"{shard}:{position} needs {other}:{needs[other]}, in {frontier}")


def delivery(message, shard):
    return *sorted(message["id"].items()), message["returning"], shard
