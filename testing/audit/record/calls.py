"""Holds answers, exchanges and admissions against the history."""

import collections
import json
import math

ROLES = {"grant": {"gm", "service"}, "turn": {"gm"}, "judge": {"gm"}}
STATUSES = {"committed": [200], "rejected": [422], "failed": [424], "refused": [429, 503], "unknown": [504]}


def unfold(step, runs):
    """Adds what must run for this step of a plan to `runs`, and returns its outcome."""
    if step.get("fail"):
        outcome = "failed", step["id"]
    else:
        runs.append(("request", step["id"]))
        outcome = unfold(step["inner"], runs) if "inner" in step else ("committed", step["id"])
    branch = "after" if outcome[0] == "committed" else "rescue"
    runs.append(("replied" if branch == "after" else "returned", step["id"]))
    if branch in step:
        return unfold(step[branch], runs)
    return ("committed", f"{outcome[1]}<{step['id']}") if branch == "after" else outcome


def is_unfinished(ran, due):
    return sorted(ran) == sorted(due[: len(ran)])


def gather(record):
    """Every connection, and every attempt at each call, by its tag."""
    connections, attempts, twice = [], collections.defaultdict(list), []
    for name, events in record.clients.items():
        for line, event in enumerate(events, 1):
            message, where = event.get("m", {}), f"clients/{name}.jsonl:{line}"
            kind = message.get("type", event["k"])
            if kind == "open":
                connection, open_calls = (
                    event | dict(where=where, welcomed=math.inf, closed=math.inf, why=None, reason=None, heard=0),
                    {},
                )
                connections.append(connection)
            elif kind == "call":
                attempt = dict(
                    name=message["name"], args=message["args"], number=message["number"], sent=event["t"], answer=None
                )
                open_calls[message["number"]] = attempt = attempt | dict(
                    connection=connection, where=where, roles=connection["roles"]
                )
                attempts[message["args"]["tag"]].append(attempt)
            elif kind == "answer":
                attempt = open_calls.pop(message["number"], None)
                attempt.update(answer=message, t=event["t"], where=where) if attempt else twice.append(where)
            elif kind == "welcome":
                connection["welcomed"] = event["t"]
            elif kind == "goodbye":
                connection.update(reason=message["error"]["message"], where=where)
            elif kind == "close":
                connection.update(closed=event["t"], why=event["why"])
            elif kind == "end":
                break
            if kind == "frame":
                connection["heard"] = event["t"]
    for line, fact in enumerate(record.facts, 1):
        if fact["what"] == "http":
            attempts[fact["args"]["tag"]].append(
                fact | dict(connection=None, where=f"facts.jsonl:{line}", roles=["service"])
            )
    return connections, attempts, twice


def check(history, findings):
    record, fail, seen = history.record, findings.fail, findings.seen
    connections, attempts, twice = gather(record)
    for where in twice:
        fail("P2", f"{where}: an answer to no open attempt")
    runs, steps = collections.defaultdict(list), collections.defaultdict(list)
    for shard in history.shards:
        for entry in shard.entries[1:]:
            if entry["cause"]["kind"] == "call":
                runs[entry["cause"]["args"]["tag"]].append(entry)
    for note in history.notes:
        if note["what"] in ("request", "replied", "returned"):
            steps[note["id"].split(":")[0]].append(note)
    for note in history.notes:
        if note["what"] == "asked":
            unfold(note["plan"], due := [])
            ran = [(step["what"], step["id"]) for step in steps.pop(note["plan"]["id"][:-1], [])]
            seen["exchanges begun by ticks"] += 1
            if sorted(ran) != sorted(due) and note["time"] < record.times["quiet"]:
                fail("C11", f"a tick's exchange should have run {due}, and ran {ran}", timed=is_unfinished(ran, due))
    for tag in (runs.keys() | steps.keys()) - attempts.keys():
        fail("A5", f"{tag} ran, and nobody sent it")
    for tag, tries in attempts.items():
        check_call(history, findings, tag, tries, runs[tag], steps[tag])
    versions = {note["tag"]: note["age"] for note in history.notes if note["what"] == "call" and "age" in note}
    last = {}
    for tag, (first, *_) in attempts.items():
        if first["connection"] and tag in versions and runs[tag]:
            line = first["connection"]["session"], *runs[tag][0]["cause"]["row"].values()
            if versions[tag] <= versions.get(last.get(line), -1):
                fail("C5", f"{first['where']}: {tag} ran before {last[line]}, which its session had sent earlier")
            last[line] = tag
    for name, events in record.clients.items():
        for event in events:
            if event["k"] == "end" and event["unanswered"]:
                fail("L1", f"{name} never got an answer to {event['unanswered'][0]}")
    check_access(history, findings, connections, attempts, runs)
    check_edges(record, findings, connections)
    if record.setup["hooks"] and not record.skew:
        check_presence(history, findings, attempts, runs)
    if record.setup["hooks"]:
        check_presence_by_order(history, findings, attempts)


def check_presence_by_order(history, findings, attempts):
    """Needs no server's clock: `onDisconnect` must not lie between two calls of its player that were under 10 s apart."""
    lines = collections.defaultdict(list)
    for note in history.notes:
        tries = attempts.get(note.get("tag"), ())
        is_own = tries and tries[0]["connection"] and tries[0]["connection"]["key"] == note["key"]
        if note.get("age") and (is_own or note["what"] == "disconnect"):
            answers = [attempt["t"] for attempt in tries if attempt["answer"] and "position" in attempt["answer"]]
            lines[note["key"]].append(
                (note["age"], tries[0]["sent"] if tries else None, min(answers, default=math.inf), note)
            )
    for key, line in lines.items():
        line.sort(key=lambda each: each[0])
        for index, (_, sent, _, note) in enumerate(line):
            if sent is None:
                findings.seen["partings"] += 1
                since = max((each[1] for each in line[:index] if each[1]), default=-math.inf)
                if (by := min(each[2] for each in line[index:])) - since < 9.8:
                    place = f"{note['entry']['shard']}:{note['entry']['position']}"
                    findings.fail(
                        "G5",
                        f"player {key} was seen off at {place}, within {by - since:.1f} s of sending a call that had run",
                    )


def check_presence(history, findings, attempts, runs):
    """A call that a player sent and that ran shows that the player was connected between those two times."""
    hooks = collections.defaultdict(list)
    for note in sorted(
        (note for note in history.notes if note["what"] in ("connect", "disconnect")), key=lambda note: note["time"]
    ):
        hooks[note["key"]].append(note)
    for tag, (first, *later) in attempts.items():
        if first["connection"] and runs[tag]:
            key, ran = first["connection"]["key"], runs[tag][0]["time"] / 1e6
            for note in hooks[key]:
                if note["what"] == "disconnect" and ran < note["time"] < first["sent"] + 9.8:
                    findings.fail(
                        "G5",
                        f"{first['where']}: player {key} was seen off {note['time'] - first['sent']:.1f} s after it sent {tag}, which had run",
                    )
            last = [note for note in hooks[key] if note["time"] <= ran][-1:]
            is_own = runs[tag][0]["cause"]["row"] == {"table": "player", "key": key}
            if is_own and not (last and (last[0]["what"] == "connect" or first["sent"] < last[0]["time"])):
                findings.fail("G5", f"{first['where']}: {tag} ran on its player's row before `onConnect`")


def check_call(history, findings, tag, tries, runs, steps):
    record, fail, seen, first = history.record, findings.fail, findings.seen, tries[0]
    once = "C5" if first["connection"] else "A4"
    places = [f"{entry['shard']}:{entry['position']}" for entry in runs]
    if len(runs) > 1:
        fail(once, f"{first['where']}: {tag} ran at {places}")
    run, verdict = runs[0] if runs else None, None
    if run:
        cause = run["cause"]
        verdict = ("rejected", cause["rejected"]) if "rejected" in cause else ("committed", cause.get("committed"))
        if all(attempt["answer"] and attempt["answer"]["outcome"] == "refused" for attempt in tries):
            fail("C1", f"{first['where']}: every attempt at {tag} was refused, and it ran at {places}")
        if verdict[0] == "rejected" and (run["changes"] or run.get("sent")):
            fail("C1", f"{tag} was rejected at {places}, and had an effect")
        if first["name"] in ROLES and not any(ROLES[first["name"]] & set(attempt["roles"]) for attempt in tries):
            fail("A1", f"{first['where']}: {tag} ran for a caller without the role")
        if cause["id"]["caller"] != (first["connection"] or {"key": 901})["key"] or cause["name"] != first["name"]:
            fail("A5", f"{first['where']}: {tag} ran as {cause['name']} of {cause['id']}")
    due = []
    if first["name"] == "deal" and verdict and verdict[0] == "committed":
        verdict = unfold(json.loads(first["args"]["plan"]), due)
        seen["exchanges"] += 1
    if sorted(due) != sorted(ran := [(note["what"], note["id"]) for note in steps]):
        fail(
            "C11",
            f"{first['where']}: the exchange {tag} should have run {due}, and ran {ran}",
            timed=is_unfinished(ran, due),
        )
    elif due:
        run = next(note["entry"] for note in steps if (note["what"], note["id"]) == due[-1])
        if any(note["caller"] != cause["id"]["caller"] for note in steps):
            fail("G7", f"a step of the exchange {tag} has another caller")
    for index, attempt in enumerate(tries):
        if not (answer := attempt["answer"]):
            continue
        outcome = answer["outcome"]
        seen[f"calls {outcome}" + (f" ({answer['error']['code']})" if outcome == "refused" else "")] += 1
        if not attempt["connection"] and attempt["status"] not in STATUSES[outcome]:
            fail("A4", f"{attempt['where']}: the status {attempt['status']} for {answer}")
        if "position" in answer:
            seen["answers to repeats" if attempt["connection"] else "answers over HTTP"] += (
                index > 0 or not attempt["connection"]
            )
            told = outcome, answer.get("value", answer.get("reason"))
            if not run or told != verdict or (answer["shard"], answer["position"]) != (run["shard"], run["position"]):
                truth = f"{verdict} at {run['shard']}:{run['position']}" if run else "nothing"
                fail(
                    "C11" if due else "C3" if not run else once,
                    f"{attempt['where']}: {tag} was answered {answer}, and the logs have {truth}",
                )
        elif outcome == "unknown":
            evidence = f"{attempt['where']}: {tag} was answered unknown after {attempt['t'] - attempt['sent']:.1f} s, and ran at {places}"
            if not record.troubled(first["sent"] - 10, attempt["t"]):
                stalls = record.stalls(first["sent"], attempt["t"])
                fail(once, f"{evidence}, with no fault about. {stalls}", timed=True)
            elif run and run["time"] / 1e6 < attempt["sent"]:
                findings.excuse("W7", evidence)
        elif answer["error"]["code"] not in ("unavailable", "overloaded", "forbidden"):
            if answer["error"]["code"] != "unauthorized" or ROLES.get(first["name"], {"other", "gm"}) & set(
                attempt["roles"]
            ):
                fail(
                    "C1",
                    f"{attempt['where']}: an honest call was answered {answer}",
                    timed=answer["error"]["code"] == "clock",
                )
        elif answer["error"]["code"] == "unavailable" and attempt["connection"] and not record.skew:
            check_contained(history, findings, attempt)


def check_contained(history, findings, attempt):
    """A call must not be refused while its row stays in shards that keep committing, and every gateway and edge is well."""
    start, end, args, record = attempt["sent"] - 4, attempt["t"] + 1, attempt["args"], history.record
    row = (
        ("guild", args["guild"])
        if attempt["name"] in ("rule", "disband", "lodge")
        else ("totem", args["totem"])
        if "totem" in args
        else None
    )
    row = row or (
        "player",
        args["who"] if attempt["name"] in ("grant", "judge", "deal") else attempt["connection"]["key"],
    )
    life = history.lives.get(row, [])
    steps = [step for step in life if step.time < start][-1:] + [step for step in life if start <= step.time <= end]
    if (
        attempt["name"] in ("turn", "keepDen", "keepHut")
        or attempt["connection"]["welcomed"] > start
        or not steps
        or any(step.op == "delete" for step in steps)
    ):
        return
    for shard in {shard for step in steps for shard in (step.shard, step.to) if shard is not None}:
        times = [start, *(time for time in history.shards[shard].times if start < time < end), end]
        if max(b - a for a, b in zip(times, times[1:])) > 0.9:
            return
    faults = [(server, fault) for server, began, healed, fault in record.faults if began <= end and healed >= start]
    if all(server.startswith("node") and not fault.startswith(("slow", "disk", "flap")) for server, fault in faults):
        findings.excuse(
            "W4",
            f"{attempt['where']}: {attempt['name']} on {row} was {attempt['answer']}, while its zone was committing. Faults: {faults}",
        )


def check_access(history, findings, connections, attempts, runs):
    record, fail, seen = history.record, findings.fail, findings.seen
    rulings = collections.defaultdict(list)
    for note in sorted((note for note in history.notes if "judge" in note), key=lambda note: note["ver"]):
        answers = [
            attempt["t"] for attempt in attempts[note["tag"]] if attempt["answer"] and "position" in attempt["answer"]
        ]
        rulings[note["key"]].append(
            note
            | {
                "time": max(note["time"] - record.skew, attempts[note["tag"]][0]["sent"]),
                "known": min(answers, default=math.inf),
            }
        )  # It committed between `time` and `known`.
    born, ran_on = {}, collections.defaultdict(list)
    for connection in connections:
        born.setdefault(connection["session"], connection["began"])
    for tag, tries in attempts.items():
        if runs[tag] and len(tries) == 1 and tries[0]["connection"]:
            ran_on[id(tries[0]["connection"])].append((tag, runs[tag][0]["time"] / 1e6))
    for connection in connections:
        mine, where = rulings[connection["key"]], connection["where"]
        pardoned = lambda ban, by: min(
            (r[by] for r in mine if r["judge"] == "pardon" and r["ver"] > ban["ver"]), default=math.inf
        )
        for ruling in mine:
            tag = ruling["tag"]
            if ruling["judge"] in ("ban", "bar") and ruling["known"] < connection["began"] < (
                pardon := pardoned(ruling, "time")
            ):
                seen["connections made during a ban"] += 1
                if connection["welcomed"] < pardon or any(time < pardon for _, time in ran_on[id(connection)]):
                    fail("A2", f"{where}: the connection was made after the ban {tag} and was served before any pardon")
            if ruling["judge"] in ("ban", "kick") and connection["welcomed"] < ruling["time"] < connection["closed"]:
                seen["connections that were open at a kick"] += 1
                calm = ruling["known"]
                for _, began, healed, _ in sorted(record.faults, key=lambda fault: fault[1]):
                    calm = max(calm, healed) if began < calm + 3 else calm
                if connection["heard"] > calm + 8:  # A client may not read for 5 s.
                    fail(
                        "A3",
                        f"{where}: the connection was still served {connection['heard'] - ruling['known']:.1f} s after the kick {tag}",
                    )
                for later in connections:
                    if (
                        later["session"] == connection["session"]
                        and ruling["known"] < later["began"]
                        and later["welcomed"] < ruling["time"] + 9.5 - record.skew
                    ):
                        fail(
                            "A3",
                            f"{later['where']}: the session was welcomed {later['welcomed'] - ruling['time']:.1f} s after its kick {tag}",
                        )
        if connection["why"] == "forbidden":
            seen["connections forbidden"] += 1
            cause = next((ruling for ruling in mine if ruling["tag"] == connection["reason"]), None)
            is_kicked = cause and cause["judge"] != "bar" and born[connection["session"]] < cause["known"]
            is_banned = cause and cause["judge"] != "kick" and connection["began"] < pardoned(cause, "known")
            if not (is_kicked or is_banned):
                late = (
                    f"{born[connection['session']] - cause['known']:.2f} s after that {cause['judge']} was acknowledged"
                    if cause
                    else ""
                )
                fail(
                    "A3" if cause and cause["judge"] == "kick" else "A2",
                    f"{where}: forbidden for {connection['reason']!r}, in a session begun {late}",
                    timed=True,
                )


def check_edges(record, findings, connections):
    for connection in connections:
        closed, why = connection["closed"], connection["why"]
        if why in ("protocol", "unauthorized", "limit", "expired", "idle"):
            findings.fail(
                "P6",
                f"{connection['where']}: an honest client was sent away with {why}: {connection['reason']}",
                timed=why in ("idle", "limit", "protocol"),
            )
        if (
            connection["server"].startswith("edge")
            and connection["welcomed"] < closed
            and why in ("closed", "silence", "unavailable")
        ):
            troubled = record.troubled(
                closed - 9, closed
            )  # Long enough for a client that did not read, and a server that restarted.
            count = lambda kind: sum(server.startswith(kind) for server in troubled)
            if connection["server"] not in troubled and count("gateway") < 3 and count("node") < 2:
                evidence = f"{connection['where']}: a healthy edge ended the connection ({why}: {connection['reason']}), with faults on {sorted(troubled)}"
                findings.excuse("W6", f"{evidence}. {record.stalls(closed - 9, closed)}")
