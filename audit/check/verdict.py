"""Runs every check on a record, and says what was seen and what was broken."""

import gc
import json
import multiprocessing
import os
from collections import Counter

from . import ending, planted, streams
from .history import History
from .record import Broken, World, lines

# A run in which one of these never happened has not tested what it is there for.
MUST_SEE = [
    "calls committed", "calls rejected", "calls refused", "calls answered after a resend", "calls of bots", "changes",
    "crossings of players", "crossings of items", "messages handled", "messages forwarded", "messages returned",
    "frames that left a shard", "resumes", "resets for expired", "resets for bad_token", "bad credentials turned away",
    "forged tokens",
]  # fmt: skip
WORKERS = min(4, len(os.sched_getaffinity(0)))
case = None  # The workers inherit it.


class Case:
    def __init__(self, folder):
        self.folder = folder
        self.notes = json.loads((folder / "notes.json").read_text())
        self.callers = [int(caller) for caller in self.notes["sessions"]]
        self.transactions = list(lines(folder / "log.jsonl"))
        self.history = History(World(**self.notes["world"]), self.transactions)

    def events(self, caller):
        return list(lines(self.folder / f"player-{caller}.jsonl"))


def check_player(caller):
    try:
        return streams.check(case.history, caller, case.events(caller), case.notes["sessions"][str(caller)])
    except Broken as broken:
        return broken


def is_caught(name):
    tapes = ((caller, case.events(caller)) for caller in case.callers)
    return planted.is_caught(name, case.history, case.transactions, tapes, case.notes)


def in_workers(function, items):
    with multiprocessing.get_context("fork").Pool(WORKERS) as pool:
        return pool.map(function, items, chunksize=1)


def examine(folder):
    """What was seen, and the promises that were broken."""
    global case
    seen, outcomes = Counter(), []
    try:
        case = Case(folder)
        gc.freeze()
        outcomes += in_workers(check_player, case.callers)
        seen += case.history.seen
        seen["calls of bots"] = sum(caller not in case.callers for caller, _, _ in case.history.calls)
        seen["forged tokens"] = sum(attempt["how"] != "unaltered" for attempt in case.notes["forged"])
        seen["faults"] = len(case.notes["faults"])
        ending.check(case.history, case.notes)
    except Broken as broken:
        outcomes.append(broken)
    seen = sum((outcome for outcome in outcomes if isinstance(outcome, Counter)), seen)
    return seen, [outcome for outcome in outcomes if isinstance(outcome, Broken)]


def judge(folder):
    """The exit code."""
    seen, breaches = examine(folder)
    for name, count in sorted(seen.items()):
        print(f"{count:10,}  {name}")
    for broken in breaches:
        print(f"BROKEN, {broken.promise}: {broken.evidence:.2000}")
    if breaches:
        return 1
    names = [*planted.IN_LOGS, *planted.IN_STREAMS]
    doubts = [
        f"it missed a planted fault: {name}" for name, caught in zip(names, in_workers(is_caught, names)) if not caught
    ]
    doubts += [f"it saw no {name}" for name in MUST_SEE if not seen[name]]
    doubts += ["the bots stopped early: see bots.txt"] * case.notes["bots_gave_up"]
    for doubt in doubts:
        print(f"No promise was seen broken, but {doubt}.")
    if not doubts:
        print(f"Every promise held, and all {len(names)} planted faults were caught.")
    return 2 if doubts else 0
