"""Runs every check on a record, and says what was seen and what was broken."""

import gc
import json
import multiprocessing
import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from . import edges, ending, newcomers, operations, planted, planted_edges, planted_post, planted_trials, streams, waits
from .history import History
from .record import Broken, World, lines

# A run in which one of these never happened has not tested what it is there for.
MUST_SEE = [
    "calls committed", "calls rejected", "calls refused", "calls answered after a resend", "calls of bots", "changes",
    "crossings of players", "crossings of items", "messages handled", "messages forwarded", "messages returned",
    "frames that left a shard", "resumes", "resets for expired", "resets for bad_token", "bad credentials turned away",
    "forged tokens", "hand-overs", "teleports of players", "frames with changes far from their player",
    "frames in binary", "binary messages in pieces", "welcomes of guests", "messages dead", "dead letters cleared",
    "timers that fired in another shard", "timers replaced or cancelled", "hooks for disconnect",
    "partings held against their players' records", "rows found by an index", "first calls of players who were new",
]  # fmt: skip
MUST_SEE_WITH_EDGES = ["frames through edges", "answers through edges"]
# These are asked of a run that judges no waits too.
MUST_SEE_AT_EDGES_IN = {
    "gateway killed": ["connections kept through a gateway's fault", "failovers by edges", "hand-overs by edges"],
    "node paused": ["connections kept through a node's fault"],
    "edge stopped": ["clients asked to move by a stopping edge"],
}
MUST_SEE_IN = {
    "edge cut off": ["clients closed by an edge with no gateway"],
    "outage": ["calls refused by a stopped shard", "calls beside a stopped shard"],
    "directory stopped": ["newcomers while the directory was stopped", "first calls of players who had been seen off"],
    "gateway killed": ["newcomers served by a gateway that had been down"],
    "failover": ["connections ended with their JWTs"],
    "crowd that does not read": ["crowds owed twice the bound on memory"],
    "a row forgets its sessions": ["calls sent again to a row that had forgotten them"],
    "a guest's flood": ["guests' floods of two bursts or more", "calls refused as limit"],
    "flood": ["calls refused as limit", "calls refused as overloaded"],
    "gateway's clock an hour behind": ["welcomes while a gateway's clock was far wrong"],
    "players come back to paused nodes": ["stays after coming back"],
    "gateway started, with no directory": ["stays at a gateway that started with no directory"],
    "game published": ["resets for redefined, in mid-stream", "hooks for coming back"],
}
# Faults that cannot be planted in a run that lacks their trial.
ONLY_WITH = {
    "a player seen off while it stays": "stays after coming back",
    "a newcomer refused while the directory is stopped": "newcomers while the directory was stopped",
    "a newcomer kept waiting by a stopped shard": "newcomers refused by a stopped shard",
    "a flood let through": "steady floods of guests",
    "a redefined query going on in silence": "resets for redefined, in mid-stream",
    "a redefinition blamed on the token": "resets for redefined, in mid-stream",
}
MOST_WORKERS = min(8, len(os.sched_getaffinity(0)))
WORKER_GROWTH = 0.7  # What a worker comes to hold, in sizes of this process. Eight were seen to take 0.6 each.
case = None  # The workers inherit it.


class Case:
    def __init__(self, folder, outside_faults):
        self.folder = folder
        self.notes = json.loads((folder / "notes.json").read_text())
        if outside_faults:
            self.notes["faults"] = list(lines(outside_faults))
        self.notes["skews"] = [fact for fact in self.notes["facts"] if fact["what"] == "skew"] + [
            fault["skew"] | {"began": fault["from"], "time": fault["to"]}
            for fault in self.notes["faults"]
            if "skew" in fault
        ]
        self.notes["timed"] &= bool(self.notes["faults"])
        self.posts = {int(caller): last["post"] for caller, last in self.notes["sessions"].items() if "post" in last}
        self.callers = [int(caller) for caller in self.notes["sessions"]]
        self.transactions = list(until_the_players_left(lines(folder / "log.jsonl"), self.notes["picture"]))
        world = World(**self.notes["world"])
        self.history = History(world, self.transactions, self.notes["skews"], self.notes["faults"])

    def events(self, caller):
        return list(lines(self.folder / f"player-{caller}.jsonl"))


def until_the_players_left(transactions, picture):
    """The logs may go on for long enough after the last picture to see the players off, which nobody saw."""
    ends, over = {line["shard"]: line["position"] for line in picture if "position" in line}, set()
    for transaction in transactions:
        shard = transaction["shard"]
        if transaction["cause"]["kind"] == "disconnect" and transaction["position"] > ends.get(shard, 0):
            over.add(shard)
        if shard not in over:
            yield transaction


def check_player(caller):
    """What was seen, the longest waits, and what was broken."""
    seen, events = Counter(), case.events(caller)
    try:
        last = case.notes["sessions"][str(caller)]
        seen += streams.check(case.history, caller, events, last) + edges.check(case.notes, last, events)
        waits.check_outages(case.notes, events)
        if caller in case.posts and case.notes["timed"]:
            watch = waits.Watch(case.notes, case.posts[caller], events).check()
            return seen + watch.seen, watch.longest, []
        return seen, Counter(), []
    except Broken as broken:
        return seen, Counter(), [Broken(broken.promise, f"player {caller}: {broken.evidence}")]


def is_caught(name):
    if name in planted_edges.PLANTERS:
        return planted_edges.is_caught(name, case.notes, case.events)
    if name in planted_trials.names(case.notes):
        tapes = ((post, case.events(caller)) for caller, post in case.posts.items())
        return planted_trials.is_caught(name, case.history, tapes, case.notes)
    if name in planted_post.IN_ENDING:
        return planted_post.is_caught(name, case.history, case.notes)
    tapes = ((caller, case.events(caller)) for caller in case.callers)
    return planted.is_caught(name, case.history, case.transactions, tapes, case.notes)


def kilobytes(path, name):
    return next(int(line.split()[1]) for line in Path(path).read_text().splitlines() if line.startswith(name))


def in_workers(function, items):
    """As many as memory has room for. If one is killed all the same, this raises an error."""
    room = kilobytes("/proc/meminfo", "MemAvailable") / (WORKER_GROWTH * kilobytes("/proc/self/status", "VmRSS"))
    with ProcessPoolExecutor(max(1, min(MOST_WORKERS, int(room))), multiprocessing.get_context("fork")) as pool:
        return list(pool.map(function, items))


def count_stays(notes):
    alone = [fault for fault in notes["faults"] if fault["fault"] == "gateway started, with no directory"]
    return Counter(
        "stays at a gateway that started with no directory"
        if any(fault["from"] < fact["began"] < fault["held"] for fault in alone)
        else "stays after coming back"
        for fact in notes["facts"]
        if fact["what"] == "stayed"
    )


def examine(folder, outside_faults):
    """What was seen, the longest waits, and the promises that were broken."""
    global case
    seen, longest, breaches = Counter(), Counter(), []
    try:
        case = Case(folder, outside_faults)
        gc.freeze()
        for its_seen, its_longest, its_breaches in in_workers(check_player, case.callers):
            seen, longest, breaches = seen + its_seen, longest | its_longest, breaches + its_breaches
        its_seen, its_longest = newcomers.count(case.history, case.notes)
        seen, longest = seen + its_seen + case.history.seen, longest | its_longest
        seen["calls of bots"] = sum(caller not in case.callers for caller, _, _ in case.history.calls)
        seen["forged tokens"] = sum(attempt["how"] != "unaltered" for attempt in case.notes["forged"])
        seen["steady floods of guests"] = sum("is_steady" in last for last in case.notes["sessions"].values())
        seen += count_stays(case.notes) + edges.count(case.notes)
        seen["faults"] = len(case.notes["faults"])
    except Broken as broken:
        return seen, longest, [broken]
    for check in (operations.check, ending.check):
        try:
            seen.update(check(case.history, case.notes))
        except Broken as broken:
            breaches.append(broken)
    return seen, longest, breaches


def must_see(notes):
    kinds = {fault[key] for fault in notes["faults"] for key in ("fault", "cost") if notes["timed"]}
    kinds |= {"a guest's flood" for last in notes["sessions"].values() if "is_steady" in last}
    musts = MUST_SEE + [name for kind, names in MUST_SEE_IN.items() if kind in kinds for name in names]
    if notes["edges"]:
        musts += MUST_SEE_WITH_EDGES
        musts += [name for fault in notes["faults"] for name in MUST_SEE_AT_EDGES_IN.get(fault["fault"], [])]
    return musts


def judge(folder, outside_faults=None):
    """The exit code."""
    seen, longest, breaches = examine(folder, outside_faults)
    for name, count in sorted(seen.items()):
        print(f"{count:10,}  {name}")
    for name, wait_s in sorted(longest.items()):
        print(f"{wait_s:8.2f} s  the longest wait for {name}")
    if longest:
        print(f"{case.notes['own_delay_s']:8.2f} s  the longest that the sentinels' own process was held up")
    for broken in breaches:
        print(f"BROKEN, {broken.promise}: {broken.evidence:.2000}")
    if breaches:
        return 1
    names = [*planted.IN_LOGS, *planted.IN_STREAMS, *planted_post.IN_ENDING, *planted_trials.names(case.notes)]
    names = [name for name in names if seen[ONLY_WITH.get(name, "transactions")]] + planted_edges.names(
        case.notes, seen
    )
    doubts = [
        f"it missed a planted fault: {name}" for name, caught in zip(names, in_workers(is_caught, names)) if not caught
    ]
    doubts += [f"it saw no {name}" for name in must_see(case.notes) if not seen[name]]
    doubts += ["the bots stopped early: see bots.txt"] * case.notes["bots_gave_up"]
    for doubt in doubts:
        print(f"No promise was seen broken, but {doubt}.")
    if not doubts:
        print(f"Every promise held, and all {len(names)} planted faults were caught.")
        if not case.notes["timed"]:
            print("No wait was judged.")
    return 2 if doubts else 0
