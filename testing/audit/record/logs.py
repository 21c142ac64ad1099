"""What the logs alone must show: durability, messages, events, timers, ticks, borders and shared tables."""

import collections
import itertools
import math

from cluster import COLUMNS, WARES
from history import SHARED, Findings, History, millimetres, present, room_of, zone_of


def check(history, findings):
    for each in servers, final_state, messages, events, timers, hooks, ticks, elapsed, borders, shared_tables:
        each(history, findings)


def place(note):
    return f"{note['entry']['shard']}:{note['entry']['position']}"


def grouped(notes, key):
    groups = collections.defaultdict(list)
    for note in notes:
        groups[key(note)].append(note)
    return groups


def was_absent(history, row, start, end):
    """Whether the row can have been absent at some time of this period."""
    births, slack = history.births_of[row], 0.1 + history.record.skew
    gaps = [(birth.before.time if birth.before else 0, birth.time) for birth in births] or [(0, end)]
    gaps += [(last.time, end) for last in history.lives.get(row, [])[-1:] if last.op == "delete"]
    return any(gone - slack <= end and back + slack >= start for gone, back in gaps)


def servers(history, findings):
    for fact in history.record.facts:
        if fact["what"] in ("died", "would not stop") or (fact["what"] == "whole" and not fact["done"]):
            findings.fail("L1", f"a server ended or hung by itself, or the cluster never became whole again: {fact}")
        if fact["what"] == "panicked":
            findings.fail("L1 (panic)", f"{fact['server']} panicked: {fact['text']}")
        if fact["what"] == "end" and fact["follower"] is not None:
            findings.fail("O9", "`zonedb log --follow` ended by itself: see follower.txt", timed=True)
        if fact["what"] == "flaky":
            findings.seen["failed calls on disks"] += fact["calls"]
        if fact["what"] == "ran while another was away":
            findings.seen["restarts while another node was away"] += 1
            answers = (time for answers in history.answered.values() for _, time in answers)
            findings.seen["answers after such restarts"] += sum(fact["began"] + 0.2 < t < fact["t"] for t in answers)
        if fact["what"] == "drain before a power cut":
            findings.seen["power cuts during drains"] += 1
    findings.seen["faults"] += len(history.record.faults)
    findings.seen["cut links"] += sum(fault.startswith("cut ") for *_, fault in history.record.faults)
    for fact in history.record.facts:
        findings.seen.update(fact["counts"] if fact["what"] == "forms read" else {})
    findings.seen["transactions"] += len(history.record.log)
    findings.seen["moves"] += len(history.arrivals)


def final_state(history, findings):
    """A picture that is taken after all the faults must be what the log, as it was followed during them, adds up to."""
    rows, pictured = collections.defaultdict(dict), set()
    for line in history.record.picture:
        if "row" in line and "to" not in line:
            rows[line["shard"]][line["row"]["table"], line["row"]["key"]] = present(line["row"]["columns"])
        elif "picture" in line:
            pictured.add(line["shard"])
            shard = history.shards[line["shard"]]
            held = {row: step.value for row, step in shard.held[min(line["position"], shard.end)].items()}
            if line["position"] > shard.end or held != rows[line["shard"]]:
                wrong = [
                    row
                    for row in held.keys() | rows[line["shard"]].keys()
                    if held.get(row) != rows[line["shard"]].get(row)
                ]
                findings.fail(
                    "C3",
                    f"shard {line['shard']} at {line['position']} is not what its log of {shard.end} adds up to: {wrong[:3]}",
                )
    if len(pictured) != SHARED + 1:
        findings.fail("L1", f"only {len(pictured)} shards gave a picture at the end")
    for row, life in history.lives.items():
        last = life[-1]
        if last.owner and last.time < history.record.times["quiet"] - 1 and (owner := history.lives.get(last.owner)):
            due = owner[0].shard if owner[-1].op == "delete" else owner[-1].shard
            if due != last.shard and owner[-1].op != "depart" and owner[-1].time < history.record.times["picture"]:
                findings.fail(
                    "G2", f"{row} stays in {last.shard}, and belongs in {due} since the {owner[-1]}", timed=True
                )


def messages(history, findings):
    fail, notes = findings.fail, history.notes
    fates = grouped((note for note in notes if note["what"] in ("taken", "back")), lambda note: note["id"])
    listed = {(letter["shard"], letter["position"]) for letter in history.record.dead_letters}
    for entry in history.record.log:
        if entry["cause"].get("fate") == "dead":
            message, dead = (
                entry["cause"]["message"],
                {"what": "back", "entry": entry, "time": entry["time"] / 1e6, "reason": entry["cause"]["reason"]},
            )
            fates[message["args"].get("0")].append(dead)
            findings.seen["dead letters"] += 1
            if not was_absent(
                history, tuple(message["from"][part] for part in ("table", "key")), dead["time"] - 60, dead["time"]
            ):
                fail(
                    "G6",
                    f"a dead letter at {place(dead)}, though its sender could have taken it back: {dead['reason']}",
                )
            if (entry["shard"], entry["position"]) not in listed and dead["time"] < history.record.times["quiet"]:
                fail("O10", f"the dead letter of {place(dead)} is not listed")
    for note in notes:
        for id, table, key, bounces in note.get("letters", ()):
            fate = fates.pop(id, [])
            findings.seen["messages"] += 1
            if len(fate) > 1 or (not fate and note["time"] < history.record.times["quiet"]):
                fail(
                    "C7",
                    f"the message {id}, sent at {place(note)}, ran at {[place(each) for each in fate]}",
                    timed=not fate,
                )
            elif fate and fate[0]["what"] == "taken" and (fate[0]["table"], fate[0]["key"]) != (table, key):
                fail("C7", f"the message {id} was taken by the wrong row at {place(fate[0])}")
            elif fate and fate[0]["what"] == "back" and not bounces:
                if not was_absent(history, (table, key), note["time"], fate[0]["time"]):
                    fail(
                        "G6",
                        f"the message {id} came back at {place(fate[0])}, though its row existed: {fate[0]['reason']}",
                    )
    for id, fate in fates.items():
        if fate[0]["time"] < history.record.times["picture"]:
            fail("C7", f"the message {id} ran at {place(fate[0])}, and was never sent")
    taken = (note for note in notes if note["what"] == "taken" and note["ordered"])
    for line in grouped(
        taken, lambda note: (note["id"].split("/")[0], note["table"], note["key"], note["born"])
    ).values():
        findings.seen["ordered messages"] += len(line)
        for one, other in itertools.pairwise(sorted(line, key=lambda note: note["age"])):
            if other["seq"] <= one["seq"]:
                fail(
                    "C12",
                    f"{one['table']} {one['key']} took {one['id']} at {place(one)}, and then {other['id']} at {place(other)}",
                )


def events(history, findings):
    logged = grouped(history.events, lambda step: step.value["tag"])
    for note in history.notes:
        if "emits" in note and len(steps := logged.pop(note["tag"], [])) != 1:
            findings.fail(
                "S8", f"the {note['emits']} of {note['tag']} at {place(note)} is logged as {steps}", timed=not steps
            )
    for tag, steps in logged.items():
        findings.fail("S8", f"{steps} comes from {tag}, which did not commit")
    for step in history.events:
        findings.seen["events"] += 1
        held, life = history.shards[step.shard].held, history.lives.get(step.owner)
        is_at_home = not life or (life[0].shard == step.shard and was_absent(history, step.owner, step.time, step.time))
        is_with_owner = step.owner in held[step.position] or step.owner in held[step.position - 1]
        is_astray = step.point and zone_of(step.point, step.room) != step.shard
        if is_astray or (step.owner and not is_with_owner and not is_at_home):
            findings.fail(
                "S8", f"{step} is not in the shard of its place, {step.point or step.owner}", timed=not step.point
            )


def timers(history, findings):
    fail, quiet = findings.fail, history.record.times["quiet"]
    notes = (note for note in history.notes if note["what"] in ("rang", "beat") or "timer" in note or "respawn" in note)
    for key, line in grouped(notes, lambda note: note["key"]).items():
        wound, beats, fired = {}, 0, set()
        for note in sorted(line, key=lambda note: note["age"]):
            if "respawn" in note:
                wound = {}
            elif "timer" in note:
                wound[note["timer"]] = note if note["ms"] else None
                beats, fired = (0, set()) if note["timer"] == "beat" else (beats, fired)
            else:
                findings.seen["timers fired"] += 1
                set_by = wound.pop("ring", None) if note["what"] == "rang" else wound.get("beat")
                if not set_by or set_by["tag"] != note["id"]:
                    fail(
                        "C9",
                        f"the timer {note['id']} fired at {place(note)}, after it had fired or been cancelled, replaced or deleted",
                    )
                    continue
                times = (note["entry"]["time"] - set_by["entry"]["time"]) // (set_by["ms"] * 1000)
                # A clock that has come back shows times that the timer has skipped, and it may fire once for each.
                is_used = times in fired if history.record.skew else times <= beats
                if times < 1 or (note["what"] == "beat" and is_used):
                    is_repeating = history.record.skew and note["what"] == "beat"
                    fail(
                        "C9 (clock)" if is_repeating else "C9",
                        f"the timer {note['id']} fired early, or twice for one time, at {place(note)}",
                    )
                if note["what"] == "beat":
                    beats = times
                    fired.add(times)
        for name, note in wound.items():
            if note and note["time"] + note["ms"] / 1000 * (1 + (beats if name == "beat" else 0)) < quiet:
                fail("C9", f"the timer {note['tag']}, set at {place(note)}, never fired or has stopped", timed=True)


def hooks(history, findings):
    if not history.record.setup["hooks"]:
        return
    notes = (note for note in history.notes if note["what"] in ("connect", "disconnect"))
    guests = {fact.get("key") for fact in history.record.facts if fact["what"] == "guest"}
    for key, line in grouped(notes, lambda note: note["key"]).items():
        if any("age" not in note for note in line[1:]) and history.record.skew:
            continue  # Some ran while the player had no row, and the clocks cannot order those.
        line.sort(key=lambda note: note.get("age", -1) if history.record.skew else note["time"])
        findings.seen["hooks"] += len(line)
        for index, note in enumerate(line):
            if note["what"] != ("connect", "disconnect")[index % 2]:
                findings.fail("C10", f"player {key} has a second {note['what']} at {place(note)}")
                break
        if key >= 2**51 and key not in guests:  # A new guest who hung up before its welcome.
            if line[-1]["what"] == "connect" and line[-1]["time"] < history.record.times["calm"]:
                findings.fail("G5", f"the guest {key} is long gone, and was never seen off")
        elif line[-1]["what"] != "connect":
            findings.fail("G5", f"player {key} is connected at the end, and was last seen off at {place(line[-1])}")


def ticks(history, findings):
    fail, record = findings.fail, history.record
    runs = grouped(
        (note for note in history.notes if note["what"] == "tick"), lambda note: (note["entry"]["shard"], note["id"])
    )
    newest = collections.defaultdict(float)
    # A run's period is in its own log entry, so no delay can make twins of two runs. A sheep's key is minted, and so
    # names one row. A player's lives differ only in their time of birth, which a clock that goes back can repeat.
    is_distinct = lambda id: not (record.skew and id.startswith("age "))
    period = lambda note: (note["entry"]["time"] - note["entry"]["cause"]["delay_micros"]) // (note["ms"] * 1000)
    of_rows = (note for (_, id), line in runs.items() if id not in ("pulse", "toll") for note in line)
    for (id, _), twins in grouped(of_rows, lambda note: (note["id"], period(note))).items():
        if is_distinct(id) and len({note["entry"]["shard"] for note in twins}) > 1:
            fail("T1 (zones)", f"{id} ran at {[place(note) for note in twins]} for one period")
    for (shard, id), line in runs.items():
        findings.seen["ticks"] += len(line)
        name = (id, shard) if id in ("pulse", "toll") else id
        newest[name] = max(newest[name], line[-1]["time"])
        for twins in grouped(line, period).values() if record.skew and is_distinct(id) else ():
            if len(twins) > 1:
                fail(
                    "T1 (clock)", f"{id} ran at {[place(note) for note in twins]} for one period, as a clock went back"
                )
        for one, other in itertools.pairwise(line):
            if record.skew and (
                period(other) < period(one) or (period(other) == period(one) and id != "pulse" and one["ms"] < 1000)
            ):
                findings.excuse("W13", f"{id} went back in time with the clock, at {place(other)}")
            elif period(other) <= period(one) or other["entry"]["cause"]["delay_micros"] < 0:
                fail("T1", f"{id} ran at {place(one)} and at {place(other)} for one period")
            elif other["now"] // other["ms"] == one["now"] // one["ms"] and not record.skew:
                fail(
                    "T1 (late pass)",
                    f"{id} ran at {place(one)}, a period late, and at {place(other)}, {other['now'] - one['now']} ms later",
                )
            if (
                id == "pulse"
                and not record.skew
                and (
                    other["elapsed"] % other["ms"]
                    or not 0 < other["elapsed"] <= (period(other) - period(one)) * other["ms"]
                )
            ):
                fail(
                    "T5",
                    f"{id} at {place(other)} was told {other['elapsed']} ms, {period(other) - period(one)} periods after its last run",
                )
    throbs = (note for note in history.notes if note["what"] == "throb" and not record.skew)
    began = min((entry["time"] for entry in record.log), default=0)
    for line in grouped(throbs, lambda note: note["entry"]["shard"]).values():
        for note, paid in zip(line, itertools.accumulate(note["elapsed"] for note in line)):
            age = (period(note) + 1) * note["ms"] - began // (note["ms"] * 1000) * note["ms"]
            if note["elapsed"] <= 0 or note["elapsed"] % note["ms"] or paid > age:
                fail("T5", f"throb at {place(note)} was told {note['elapsed']} ms, and {paid} in all of a world's {age}")
    for name in [
        *(("pulse", shard) for shard in range(SHARED) if shard % COLUMNS >= 3),
        *(f"graze {key}" for table, key in history.lives if table == "sheep"),
    ]:
        if newest[name] < record.times["picture"] - 2:
            fail("T1", f"the tick {name} has stopped", timed=True)
    for shard in range(SHARED):
        if shard % COLUMNS >= 3 and newest["toll", shard] < record.times["picture"] - 9:
            fail("T1", f"the tick toll has stopped in zone {shard}", timed=True)
    for entry in record.log:
        if entry["cause"]["kind"] == "tick" and not entry["changes"]:
            fail("T6", f"{entry['shard']}:{entry['position']} logs a tick that changed nothing")
    starts = grouped((note for note in history.notes if note["what"] == "start"), lambda note: note["entry"]["shard"])
    editions = [fact["edition"] for fact in record.facts if fact["what"] == "publish" and fact["done"]]
    for shard in range(SHARED):
        ran = [note["id"] for note in starts[shard]]
        findings.seen["start hooks"] += len(ran)
        is_in_order = ran == ["populate", *(f"later{n}" for n in range(len(ran)))][: len(ran)]
        if len(ran) <= max(editions) or not is_in_order:
            fail(
                "T2", f"zone {shard} ran the start hooks {ran}, and the game has {max(editions) + 1}", timed=is_in_order
            )


def elapsed(history: History, findings: Findings) -> None:
    """`toll` and `shear` log every run, so each must stand for just the periods since the last. A starved run may fail."""
    notes = (note for note in history.notes if note["what"] == "tick" and note["id"].startswith(("toll", "shear")))
    lines = grouped(notes, lambda note: (note["id"], note["id"] == "toll" and note["entry"]["shard"]))
    for line in () if history.record.skew else lines.values():
        for one, other in itertools.pairwise(sorted(line, key=lambda note: note["now"])):
            periods = other["now"] // other["ms"] - one["now"] // one["ms"]
            findings.seen["ticks that stand for several periods"] += periods > 1
            if other["elapsed"] != periods * other["ms"]:
                story = f"{other['id']} at {place(other)} was told {other['elapsed']} ms"
                findings.fail("T8", f"{story}, {periods} periods after its run at {place(one)}")


def borders(history, findings):
    for note in history.notes:
        if "scan" not in note:
            continue
        entry, (x, y) = note["entry"], millimetres(note["at"])
        read = {int(shard): at for shard, at in entry.get("reads", {}).items() if int(shard) != SHARED} | {
            entry["shard"]: entry["position"] - 1
        }
        if any(at > history.shards[shard].end for shard, at in read.items()):
            findings.fail("T3", f"the search at {place(note)} read {read}, which was never committed")
            continue
        findings.seen["searches over borders"] += len(read) > 1
        room = room_of(note["at"])
        distance = lambda step: (step.point[0] - x) ** 2 + (step.point[1] - y) ** 2 if step.room == room else math.inf
        steps = (
            s
            for n, at in read.items()
            for s in (*history.shards[n].held[at].values(), *history.shards[n].leaving[at].values())
        )
        found, distances = dict(note["found"]), {}
        for key, versions in grouped(
            (step for step in steps if step.row[0] == note["scan"]), lambda step: step.row[1]
        ).items():
            own = [step for step in versions if step.shard == entry["shard"] and step.op != "depart"]
            newest = own[0] if own else max(versions, key=lambda step: step.age)
            step = next(
                (
                    step
                    for step in own or versions
                    if step.value["ver"] == found.get(key) and distance(step) <= 20_000**2
                ),
                None,
            )
            has_come = newest.op == "depart" and newest.after and newest.after.is_in(read)  # And has gone again.
            if (
                distance(newest) <= 20_000**2
                and not (has_come and key not in found)
                and found.get(key) != newest.value["ver"]
            ):
                findings.fail(
                    "T3",
                    f"the search at {place(note)}, which read {read}, found version {found.get(key)} and not the {newest}",
                )
            elif step and step.value["ver"] != newest.value["ver"]:
                findings.fail(
                    "T3 (older)",
                    f"the search at {place(note)}, which read {read}, found the {step} and not the newer {newest}",
                )
            if step:
                distances[key] = distance(step)
        if len(found) != len(note["found"]) or found.keys() != distances.keys():
            findings.fail(
                "T3", f"the search at {place(note)} found {note['found']}: a row twice, or one that {read} lacks"
            )
        elif [distances[key] for key in found] != sorted(distances.values()):
            findings.fail("T7", f"the search at {place(note)} is not nearest first")


def shared_tables(history, findings):
    fail, shared, record = findings.fail, history.shards[SHARED], history.record
    version = lambda entry: entry.get("reads", {}).get(str(SHARED))
    shares = [fact for fact in record.facts if fact["what"] == "share" and fact["done"]]
    for note in history.notes:
        if not note["read"]:
            continue
        findings.seen["reads of shared tables"] += 1
        at = version(note["entry"])
        if at is None or at > shared.end:
            fail("D1", f"the run at {place(note)} read shared tables, and logs the version {at}")
            continue
        value = lambda row: shared.held[at][row].value["v"] if row in shared.held[at] else 0
        if note["read"] != [[value(("ware", 1))] * 3, [value(("dial", 1))] * 2]:
            fail("D1", f"the run at {place(note)} read {note['read']}, which is not version {at}, or that is not whole")
        if "wares" in note and note["wares"] != [value(("ware", 1)) and WARES + value(("ware", 1)) % 4] * 2:
            fail(
                "D1",
                f"the run at {place(note)} found {note['wares']} rows of the wares {note['read'][0][0]}, by the index and in all",
            )
        for share in shares:
            if share["t"] + 0.2 + record.skew < note["time"] and note["read"][0][0] < share["v"]:
                if not any(server.startswith("node") for server in record.troubled(share["began"] - 10, note["time"])):
                    fail(
                        "D5",
                        f"the run at {place(note)} read the wares {note['read'][0][0]}, after `zonedb share` of {share['v']} had returned",
                    )
    mixed = [len({step.value["v"] for row, step in held.items() if row[0] == "ware"}) > 1 for held in shared.held]
    for position, entry in enumerate(shared.entries[2:], 2):
        if mixed[position - 1] and (entry["cause"]["kind"] != "load" or (mixed[position] and position == shared.end)):
            fail("D5", f"the shared tables are left with part of a file, at {SHARED}:{position - 1}")
    used, upcoming = [], []  # By shard and position: the newest version used so far, and the next that is read.
    for number, shard in enumerate(history.shards[:SHARED]):
        versions = [0, *map(version, shard.entries[1:])]
        used.append(list(itertools.accumulate((each or 0 for each in versions), max)))
        upcoming.append(
            list(itertools.accumulate(reversed(versions), lambda later, each: later if each is None else each))[::-1]
        )
        for position, each in enumerate(versions):
            if each is not None and each < used[-1][position]:
                fail("D2", f"{number}:{position} uses version {each} after {used[-1][position]}")
    sent = {letter[0]: note["entry"] for note in history.notes for letter in note.get("letters", ())}
    trips = [
        (step.before.shard, step.before.position, step.shard, step.position)
        for step, _ in history.arrivals
        if step.before
    ]
    trips += [
        (sent[n["id"]]["shard"], sent[n["id"]]["position"], n["entry"]["shard"], n["entry"]["position"])
        for n in history.notes
        if n["what"] == "taken" and n["id"] in sent
    ]
    for source, left, target, came in trips:
        if upcoming[target][came] is not None and upcoming[target][came] < used[source][left]:
            fail(
                "D3",
                f"what left {source}:{left} under version {used[source][left]} reached {target}:{came}, which then used {upcoming[target][came]}",
            )
