"""The post's rules, written again from post.ts, to say what each of its transactions had to do.

Timers are not in the log, so they are kept here. What depends on clocks or on editions is gathered for later.py.
"""

from . import driftmere
from .driftmere import Rejected, summary
from .record import Broken, row_of

TABLES = ["courier", "parcel"]
CALLS = {"walk", "dress", "greet", "stamp", "census", "toil", "mail", "wind", "unwind", "wrap", "label"}
MOST_STEPS = 1_000_000
NEW_PARCEL = "parcel", None
# A row lacks the columns that were added after it was written.
UNWRITTEN = {"motto": None} | {f"mark_{edition}": 0 for edition in range(1, 10)}
NEW_COURIER = dict.fromkeys(["came", "went", "got", "back", "rang", "height", "debt"], 0) | {
    "proud": False,
    "route": [],
}


class Run(driftmere.Run):
    def __init__(self, held, row, edition):
        super().__init__(held, None, row)
        self.edition, self.timers = edition, {}

    def add(self, column, amount):
        self.require(self.get(self.row))
        self.written[self.row] = self.get(self.row) | {column: self.get(self.row)[column] + amount}

    def send(self, to, handler, serial, wish):
        self.need(self.row)
        self.sent.append((to, handler, [serial, wish] + [0] * self.edition, False))

    def connect(self):
        key = self.row[1]
        if self.row not in self.held:
            self.written[self.row] = {"id": key, "at": {"x": key % 509, "y": key % 251}} | NEW_COURIER | UNWRITTEN
        self.add("came", 1)

    def disconnect(self):
        self.add("went", 1)

    def walk(self, to):
        self.update(self.row, at=to)

    def dress(self, **columns):
        self.update(self.row, **columns)

    def greet(self, whom):
        self.require(self.row == ("courier", whom))
        self.add("got", 1)

    def stamp(self):
        self.add(f"mark_{self.edition}", 1)

    def census(self, least, most):
        rows = self.held.items()
        return sorted(key for (table, key), step in rows if table == "courier" and least <= step.value["got"] <= most)

    def toil(self, turns):
        self.add("got", 1)
        self.require(turns < MOST_STEPS)

    def mail(self, to, by, serial, wish):
        self.send(("courier", to), f"express_{self.edition}" if by == "newest" else by, serial, wish)
        self.require(wish != "regret")

    def label(self, parcel, serial):
        self.send(("parcel", parcel), "stick", serial, "stick")

    def wind(self, serial, ms):
        self.need(self.row)
        self.timers[self.row] = ms, serial

    def unwind(self):
        self.need(self.row)
        self.timers[self.row] = None

    def wrap(self, ms):
        self.need(self.row)
        self.written[NEW_PARCEL] = {"at": {"table": "courier", "key": self.row[1]}, "got": 0}
        self.timers[NEW_PARCEL] = ms, None


class Post:
    def __init__(self, seen):
        self.seen = seen
        self.timers = {}  # By row: when it was set, when it is due, where it was set, and its argument.
        self.rings, self.partings, self.dead = [], [], []
        self.editions_run = []  # Each with its time and place.
        self.parted, self.just_came = {}, {}  # By key: when it was last seen off, and how it came if it has not called.
        self.first_calls = {}  # By id: how its player had just come.
        self.offline_calls = []  # Those to a player's own row that found it offline: id, last parting and place.

    @staticmethod
    def rules(cause):
        row = cause.get("row") or cause.get("message", {}).get("to", {})
        return row.get("table") in TABLES

    def check(self, transaction, held, steps):
        """The transaction did all that the game says, and nothing else. `held` is the shard before it."""
        cause, sent = transaction["cause"], transaction.get("sent", [])
        self.shard, self.time_s = transaction["shard"], transaction["time"] / 1e6
        self.place = f"{self.shard}:{transaction['position']}"
        if cause["kind"] == "message":
            logged, wanted = cause["fate"], self.message(cause, held)
        elif cause["kind"] == "call":
            logged, wanted = "committed" if "committed" in cause else "rejected", self.call(cause, held, sent)
        else:
            run = Run(held, row_of(cause["row"]), None)
            self.timer(run) if cause["kind"] == "timer" else self.hook(run, cause["kind"])
            logged, wanted = None, (None, run.written, [])
        driftmere.compare(transaction, held, steps, logged, *wanted)

    def call(self, cause, held, sent):
        name = cause["name"]
        edition = len(sent[0]["args"]) - 2 if sent else cause.get("committed") if name == "stamp" else None
        run = Run(held, row_of(cause["row"]), edition or 1)
        if name not in CALLS or (name != "greet" and run.row != ("courier", cause["id"]["caller"])):
            raise Broken("identity", f"{self.place} ran {cause}")
        if run.row == ("courier", cause["id"]["caller"]):
            self.own_call(run, (cause["id"]["caller"], cause["id"]["session"], cause["id"]["number"]))
        try:
            value = getattr(run, name)(**cause["args"])
        except Rejected:
            self.seen["endless runs stopped"] += name == "toil"
            return "rejected", {}, []
        if name == "census":
            if cause.get("committed") != value:
                raise Broken("whole", f"{self.place} ran {cause}, but the shard holds {value}")
            self.seen["rows found by an index"] += len(value)
        if edition:
            self.editions_run.append((edition, self.time_s, self.place))
        for row, timer in run.timers.items():
            row = ("parcel", cause.get("committed")) if row == NEW_PARCEL else row
            self.seen["timers replaced or cancelled"] += bool(self.timers.pop(row, None))
            if timer:
                self.timers[row] = self.time_s, self.time_s + timer[0] / 1000, self.shard, timer[1]
        return "committed", run.written, run.sent

    def own_call(self, run, id):
        row = run.get(run.row)
        if not row or row["came"] == row["went"]:
            self.offline_calls.append((id, self.parted.get(id[0]) if row else None, self.place))
        elif id[0] in self.just_came:
            self.first_calls[id] = self.just_came.pop(id[0])

    def timer(self, run):
        if run.row not in self.timers or run.row not in run.held:
            raise Broken("timers once", f"{self.place} fired a timer that {run.row} does not have there")
        set_s, due_s, shard, serial = self.timers.pop(run.row)
        self.rings.append((set_s, due_s, self.time_s, self.place))
        self.seen["timers that fired in another shard"] += shard != self.shard
        if run.row[0] == "parcel":
            run.written[run.row] = None
        else:
            run.add("rang", serial)

    def hook(self, run, kind):
        row = run.get(run.row) or NEW_COURIER
        if row["came"] - row["went"] != (kind == "disconnect"):
            raise Broken("hooks in turn", f"{self.place} ran {kind} on {run.row}, which is {row}")
        getattr(run, kind)()
        self.seen[f"hooks for {'coming back' if row['went'] and kind == 'connect' else kind}"] += 1
        if kind == "disconnect":
            self.partings.append((run.row[1], self.time_s, self.place))
            self.parted[run.row[1]] = self.time_s
        else:
            self.just_came[run.row[1]] = "had been seen off" if row["went"] else "were new"

    def message(self, cause, held):
        """Its fate, its writes and its messages. Whether a row that is not here exists at all is for later.py."""
        message, fate = cause["message"], cause["fate"]
        to, handler, args, returning = summary(message)
        run, (serial, wish, *_) = Run(held, row_of(message["from"]) if returning else to, None), args
        failure = ("dead", {}, []) if returning else ("returned", {}, [(to, handler, args, True)])
        if fate == "dead":
            self.dead.append((message, self.place))
        if run.row not in held or fate == "forwarded":  # A zone that holds the row may set the message aside.
            return failure if fate == failure[0] else ("forwarded", {}, [(to, handler, args, returning)])
        if (wish == "die" or handler == "unregistered") if returning else wish in ("bounce", "die"):
            return failure
        run.add("back" if returning else "got", serial)
        return "handled", run.written, []
