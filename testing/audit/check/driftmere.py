"""Driftmere's rules, written again from games/driftmere/index.ts, to say what each transaction had to do."""

import math

from .record import Broken, row_of


class Rejected(Exception):
    pass


class Run:
    """One call or handler over a shard's rows. It gathers the rows that it writes and the messages that it sends."""

    def __init__(self, held, caller, row):
        self.held, self.caller, self.row = held, caller, row
        self.me = ("player", caller)
        self.written, self.sent = {}, []

    def get(self, row):
        return self.written.get(row) or (self.held[row].value if row in self.held else None)

    def need(self, row):
        self.require(row in self.held)
        return self.get(row)

    def require(self, condition):
        if not condition:
            raise Rejected

    def update(self, row, **columns):
        self.written[row] = self.need(row) | columns

    def require_in_range(self, row, origin, reach):
        at = self.need(row)["at"]
        self.require("x" in at and math.hypot(origin["x"] - at["x"], origin["y"] - at["y"]) <= reach + 0.0005)

    def join(self, args):
        if not self.get(self.me):
            self.written[self.me] = {"id": self.caller, "at": args["at"], "hp": 100, "gold": 1000, "payload": ""}

    def move(self, args):
        self.update(self.me, at=args["to"])

    teleport = move

    def say(self, args):
        self.written[NEW_CHAT] = {"at": self.need(self.me)["at"], "from": self.caller, "payload": args["payload"]}

    def fade(self):
        self.need(self.row)
        self.written[self.row] = None

    def attack(self, args):
        target = args["kind"], args["target"]
        self.require(args["kind"] in ("player", "npc") and target != self.me)
        self.here_or_there(target, "hit", args["kind"], self.need(self.me)["at"], args["range"])

    def hit(self, _kind, origin, reach):
        self.require_in_range(self.row, origin, reach)
        self.update(self.row, hp=self.get(self.row)["hp"] - 1 or 100)

    def pick_up(self, args):
        self.here_or_there(("item", args["item"]), "take", self.need(self.me)["at"], args["range"])

    def take(self, origin, reach):
        self.require_in_range(self.row, origin, reach)
        self.update(self.row, at={"table": "player", "key": self.caller})

    def drop(self, args):
        item = "item", args["item"]
        self.require(self.need(item)["at"].get("key") == self.caller)
        self.update(item, at=self.need(self.me)["at"])

    def give(self, args):
        gold = self.need(self.me)["gold"]
        self.require(args["to"] != self.caller and gold >= args["amount"])
        self.update(self.me, gold=gold - args["amount"])
        self.here_or_there(("player", args["to"]), "receive", args["amount"])

    def receive(self, amount):
        self.update(self.row, gold=self.need(self.row)["gold"] + amount)

    def here_or_there(self, row, handler, *args):
        if row in self.held:
            self.row = row
            getattr(self, handler)(*args)
        else:
            self.sent.append((row, handler, list(args), False))


MINTED = "chat", "parcel"  # Their rows are made with no key, and live until a timer fires.
NEW_CHAT = "chat", None
CALLS = {"join", "move", "teleport", "say", "attack", "pick_up", "drop", "give"}


def summary(message):
    return (
        row_of(message["to"]),
        message["handler"],
        [value for _, value in sorted(message["args"].items(), key=lambda pair: int(pair[0]))],
        message["returning"],
    )


def run_call(cause, held):
    run = Run(held, cause["id"]["caller"], row_of(cause["row"]))
    if cause["name"] not in CALLS:
        raise Broken("identity", f"a client ran {cause['name']}")
    try:
        getattr(run, cause["name"])(cause["args"])
    except Rejected:
        return "rejected", {}, []
    return "committed", run.written, run.sent


def run_message(message, held):
    """A message goes on until it finds its row. Whether a row that is not here exists at all is left to the caller."""
    to, handler, args, returning = summary(message)
    run = Run(held, message["origin"]["caller"], row_of(message["from"]) if returning else to)
    if run.row not in held:
        return "forwarded", {}, [(to, handler, args, returning)]
    try:
        if handler == "receive" or not returning:
            getattr(run, handler)(*args)
    except Rejected:
        return "returned", {}, [(to, handler, args, True)]
    return "handled", run.written, []


def expected(cause, held):
    """The outcome that the log gives, then the one that it should give, with its writes and its messages."""
    match cause["kind"]:
        case "call":
            return "committed" if "committed" in cause else "rejected", *run_call(cause, held)
        case "message":
            fate, written, sent = run_message(cause["message"], held)
            if (fate, cause["fate"]) == ("forwarded", "returned") and not cause["message"]["returning"]:
                fate, sent = "returned", [(*sent[0][:3], True)]
            if cause["fate"] == "forwarded":  # A zone that holds the row may set the message aside, and then changes nothing.
                fate, written, sent = "forwarded", {}, [summary(cause["message"])]
            return cause["fate"], fate, written, sent
        case "timer":
            run = Run(held, None, row_of(cause["row"]))
            run.fade()
            return None, None, run.written, []
    return None, None, {}, []


def check(transaction, held, steps, world):
    """The transaction did all that the game says, and nothing else. `held` is the shard before it."""
    cause = transaction["cause"]
    if cause["kind"] == "load":
        return
    logged, outcome, written, sent = expected(cause, held)
    ends = {"x": world.columns * world.zone_m, "y": world.rows * world.zone_m}
    for row in [row for row, value in written.items() if row[0] == "player" and value]:
        written[row] = written[row] | {"at": {axis: to_centimetre(exact, ends[axis]) for axis, exact in written[row]["at"].items()}}
    compare(transaction, held, steps, logged, outcome, written, sent)


def to_centimetre(metres: float, end_m: int) -> float:
    """A coordinate of a player as it is stored: the nearest centimetre in the world, with halves going up."""
    return min((round(metres * 1000) + 5) // 10 * 10, end_m * 1000 - 10) / 1000


def compare(transaction, held, steps, logged, outcome, written, sent):
    cause = transaction["cause"]
    wanted = {row: value for row, value in written.items() if row not in held or held[row].value != value}
    done = {step.row: step.value for step in steps if not step.before or step.before.value != step.value}
    for row in [row for row in done if row[0] in MINTED and row not in held]:
        done[row[0], None] = {name: value for name, value in done.pop(row).items() if name != "id"}
    found = logged, done, [summary(message) for message in transaction.get("sent", [])]
    if found != (outcome, wanted, sent):
        place = f"{transaction['shard']}:{transaction['position']}"
        raise Broken("whole", f"{place} ran {cause} and did {found}, but the game does {outcome, wanted, sent}")
