"""Spoils a record in one way at a time. The check must then report more breaches of the right promise than it did before."""

import copy
import itertools
import json
import multiprocessing
from collections.abc import Iterator

from demotions import TICKING
from history import SHARED, Findings, History, Record
from hosts import DISTANT
from parts import check_one
from rooms import BEING_EMPTIED, ROOMS

PLANTS = []


def plant(promise):
    """A plant changes the record, and returns the part of the check that must notice: one of `PARTS`, a client's name or "every client"."""
    return lambda function: PLANTS.append((promise, function))


def notes(record, wanted):
    """Each wanted note from the second half of the faults, with its entry and a function that saves changes to it."""
    middle = (record.times["playing"] + record.times["calm"]) / 2
    for entry in record.log:
        for change in entry["changes"] if middle < entry["time"] / 1e6 < record.times["calm"] else ():
            if change["table"] == "note" and wanted(note := json.loads(change["columns"]["text"])):
                yield note, entry, lambda note, change=change: change["columns"].update(text=json.dumps(note))


def repeat_note(record, wanted):
    note, entry, _ = next(notes(record, wanted))
    entry["changes"].append({"op": "event", "table": "note", "key": 9, "columns": {"text": json.dumps(note)}})


def drop_note(record, wanted):
    _, _, save = next(notes(record, wanted))
    save({"what": "nothing", "read": None})


def sections(record, names, is_fresh=False):
    """Each section of these queries that has ops, with its client and its frame."""
    for client, events in record.clients.items():
        asked = {}
        for message in (event.get("m", {}) for event in events if event["t"] < record.times["quiet"]):
            if message.get("type") == "subscribe":
                asked[message["id"]] = message["query"]
            for section in message.get("sections", ()):
                if (
                    asked[section["subscription"]] in names
                    and section["fresh"] == is_fresh
                    and section["ops"]
                    and not message["ended"]
                ):
                    yield client, message, section


def ops(record, names, kind, is_fresh=False):
    for client, _, section in sections(record, names, is_fresh):
        yield from ((client, section["ops"], op) for op in section["ops"] if op["op"] == kind)


def lone_entries(record: Record, names: list[str]) -> Iterator[tuple[str, list[dict], dict]]:
    """The rows that enter and have no other op. Any other may be gone again by the frame's end."""
    for client, all_ops, op in ops(record, names, "enter"):
        if sum(other["key"] == op["key"] for other in all_ops) == 1:
            yield client, all_ops, op


def answers(record, wanted):
    return (
        event["m"]
        for events in record.clients.values()
        for event in events
        if event.get("m", {}).get("type") == "answer" and wanted(event["m"])
    )


@plant("C3")
def a_committed_call_is_not_in_the_log(record):
    entry = next(
        entry for entry in record.log if entry["cause"].get("name") == "join" and "committed" in entry["cause"]
    )
    entry["cause"] = {"kind": "upkeep"}
    return "calls"


@plant("C3")
def a_row_is_lost_in_the_end(record):
    record.picture.remove(next(line for line in record.picture if "row" in line))
    return "logs"


@plant("C2")
def a_transaction_is_half_applied(record):
    for entry in record.log:
        for change in entry["changes"]:
            if change["op"] == "update" and change["table"] == "player" and "ver" in change["columns"]:
                entry["changes"].remove(change)
                return "logs"


@plant("C1")
def a_refused_call_ran(record):
    answer = next(answers(record, lambda answer: answer["outcome"] == "committed" and answer["number"] == 3))
    del answer["shard"], answer["position"]
    answer.update(outcome="refused", error={"code": "overloaded"})
    return "calls"


@plant("C5")
def a_call_runs_twice(record):
    first, second = itertools.islice((entry for entry in record.log if entry["cause"].get("name") == "act"), 2)
    second["cause"] = first["cause"]
    return "calls"


@plant("C5")
def a_sessions_calls_run_out_of_order(record):
    sent = [event["m"] for event in record.clients["p1"] if event.get("m", {}).get("name") == "act"]
    for one, other in itertools.pairwise(sent[:12]):
        one["args"], other["args"] = other["args"], one["args"]
    for answer in answers(record, lambda answer: "position" in answer):
        answer.clear()  # So that only the order can be at fault.
    return "calls"


@plant("C7")
def a_message_is_taken_twice(record):
    return repeat_note(record, lambda note: note["what"] == "taken") or "logs"


@plant("C7")
def a_message_is_lost(record):
    return drop_note(record, lambda note: note["what"] == "taken") or "logs"


@plant("C7")
def a_row_never_arrives(record):
    entry = next(entry for entry in record.log if any(change["op"] == "arrive" for change in entry["changes"]))
    entry["received"]["seq"] += 10**6
    return "logs"


@plant("C9")
def a_timer_fires_twice(record):
    return repeat_note(record, lambda note: note["what"] == "rang") or "logs"


@plant("C9")
def a_repeating_timer_fires_twice_for_one_time(record):
    record.skew = 0  # With wrong clocks it has a name of its own.
    return repeat_note(record, lambda note: note["what"] == "beat") or "logs"


@plant("C11")
def a_reply_runs_twice(record):
    return repeat_note(record, lambda note: note["what"] == "replied") or "calls"


@plant("C11")
def a_request_is_never_returned(record):
    return drop_note(record, lambda note: note["what"] == "returned") or "calls"


@plant("C11")
def a_failed_exchange_is_answered_as_committed(record):
    next(answers(record, lambda answer: answer["outcome"] == "failed"))["outcome"] = "committed"
    return "calls"


@plant("C12")
def ordered_messages_overtake(record):
    seen = {}
    for note, _, save in notes(record, lambda note: note["what"] == "taken" and note["ordered"]):
        if (line := (note["id"].split("/")[0], note["key"], note["born"])) in seen:
            other, save_other = seen[line]
            (
                save(note | {"seq": other["seq"], "id": other["id"]}),
                save_other(other | {"seq": note["seq"], "id": note["id"]}),
            )
            return "logs"
        seen[line] = note, save


@plant("T1")
def a_tick_runs_twice_in_a_period(record):
    return repeat_note(record, lambda note: note.get("id") == "pulse") or "logs"


@plant("T1")
def a_tick_stops(record):
    for entry in record.log:
        if entry["shard"] == 3 and entry["cause"].get("name") == "pulse" and entry["time"] / 1e6 > record.times["calm"]:
            entry["changes"] = []
    return "logs"


@plant("T2")
def a_start_hook_runs_twice(record):
    entry = next(entry for entry in record.log if entry["cause"]["kind"] == "zone_start")
    entry["changes"].append(entry["changes"][-1])
    return "logs"


@plant("T3")
def a_search_misses_a_row(record):
    note, _, save = next(notes(record, lambda note: note.get("found")))
    return save(note | {"found": note["found"][1:]}) or "logs"


@plant("D1")
def a_run_sees_half_a_file(record):
    note, _, save = next(notes(record, lambda note: note["read"]))
    note["read"][0][1] -= 1
    return save(note) or "logs"


@plant("D2")
def a_zone_goes_back_to_an_older_version(record):
    _, entry, _ = next(notes(record, lambda note: note["read"]))
    entry["reads"][str(SHARED)] = 1
    return "logs"


@plant("D3")
def a_row_reaches_a_zone_with_an_older_version(record):
    busiest = next(notes(record, lambda note: note["what"] == "call"))[1]["shard"]
    for entry in record.log:
        if entry["shard"] == busiest and str(SHARED) in entry.get("reads", {}):
            entry["reads"][str(SHARED)] = 0
    return "logs"


@plant("S8")
def an_event_is_logged_twice(record):
    entry = next(entry for entry in record.log if any(change["table"] == "shout" for change in entry["changes"]))
    entry["changes"].append(next(change for change in entry["changes"] if change["table"] == "shout"))
    return "logs"


@plant("S8")
def an_event_is_not_heard(record):
    client, all_ops, op = next(ops(record, ["bag"], "event"))
    return all_ops.remove(op) or client


@plant("S8")
def an_event_is_heard_twice(record):
    client, all_ops, op = next(ops(record, ["louder", "view"], "event"))
    return all_ops.insert(all_ops.index(op), op) or client


@plant("S2")
def two_changes_are_merged(record):
    for client, _, section in sections(record, ["bag", "view"]):
        for one, other in itertools.pairwise(section["ops"]):
            if one["op"] == other["op"] == "update" and (one["table"], one["key"]) == (other["table"], other["key"]):
                other["row"] = one["row"] | other["row"]
                return section["ops"].remove(one) or client


@plant("S3")
def a_change_comes_twice(record):
    client, all_ops, op = next(ops(record, ["view"], "update"))
    return all_ops.insert(all_ops.index(op), op) or client


@plant("S1")
def changes_come_out_of_order(record):
    for client, _, section in sections(record, ["bag", "view"]):
        if (
            len({op.get("shard") for op in section["ops"]}) == 1
            and len({op.get("position") for op in section["ops"]}) > 1
        ):
            return section["ops"].reverse() or client


@plant("S5")
def a_snapshot_lacks_an_acknowledged_write(record):
    client, frame, _ = next(sections(record, ["bag"], is_fresh=True))
    events = record.clients[client]
    for index in reversed([index for index, event in enumerate(events) if event["k"] == "open"]):
        for shard, position in frame["frontier"].items():
            events.insert(
                index + 1,
                {
                    "k": "get",
                    "t": events[index]["t"],
                    "m": {"type": "answer", "shard": int(shard), "position": position + 1},
                },
            )
    return client


def replacements(record: Record) -> Iterator[tuple[str, int, int, dict]]:
    """Each section that replaces a result alone, after its client and the indexes of its hello and its frame."""
    for client, events in record.clients.items():
        for index, event in enumerate(events):
            message = event.get("m", {})
            if event["k"] == "open":
                opened, begun = index, set()
            for section in (section for section in message.get("sections", ()) if section["fresh"]):
                if section["subscription"] in begun and not message["reset"] and not message["ended"]:
                    yield client, opened, index, section
                begun.add(section["subscription"])


def drop_before(events: list[dict], index: int, section: dict) -> None:
    """Splits a frame in two. The first drops the section's result, and the second has that snapshot."""
    frame = events[index]["m"]
    others = [other for other in frame["sections"] if other is not section]
    first = frame | {"sections": others, "ended": [section["subscription"]], "n": -1}
    second = frame | {"sections": [section], "left": {}}
    events[index : index + 1] = [events[index] | {"m": first}, events[index] | {"m": second}]


@plant("S2")
def redefined_results_are_dropped_at_once(record: Record) -> str | None:
    found = {(client, index): section for client, _, index, section in replacements(record)}
    for (client, index), section in reversed(found.items()):
        drop_before(record.clients[client], index, section)
    # With wrong clocks, the logs cannot show that a wait was short.
    return "every client" if found and not record.skew else None


@plant("S5")
def a_dropped_results_snapshot_lacks_an_acknowledged_write(record: Record) -> str:
    """The client gets the answers and resumes just before the drop, so no other snapshot can be at fault."""
    client, opened, index, section = next(replacements(record))
    events = record.clients[client] = record.clients[client][: index + 1]
    now, frontier = {"t": events[index]["t"]}, events[index]["m"]["frontier"]
    messages = [event.get("m", {}) for event in events[opened:index]]
    last = next(message["n"] for message in reversed(messages) if message.get("type") == "frame")
    answers = [{"type": "answer", "shard": int(shard), "position": at + 1} for shard, at in frontier.items()]
    drop_before(events, index, section)
    events[index:index] = [
        *(now | {"k": "get", "m": answer} for answer in answers),
        events[opened] | now | {"resumes": last},
        now | {"k": "get", "m": {"type": "welcome", "caller": events[opened]["key"]}},
    ]
    return client


@plant("S6")
def a_client_is_cut_without_cause(record):
    client, frame, _ = next(sections(record, ["view"]))
    frame["reset"] = "expired"
    return client


@plant("R1")
def a_moved_row_is_shown_nowhere(record):
    client, all_ops, op = next(lone_entries(record, ["view"]))
    return all_ops.remove(op) or client


@plant("R2")
def a_frontier_lacks_a_shard(record):
    client, frame, _ = next(sections(record, ["louder", "leaders"]))
    frame["left"], frame["frontier"] = frame["left"] | frame["frontier"], {}
    return client


@plant("R6")
def a_limit_is_not_filled(record):
    client, all_ops, op = next(lone_entries(record, ["leaders"]))
    return all_ops.remove(op) or client


@plant("R7")
def an_old_guilds_row_stays(record):
    client, all_ops, op = next(ops(record, ["decrees", "roster"], "leave"))
    return all_ops.remove(op) or client


@plant("A1")
def a_query_is_shown_without_its_role(record):
    client, _, _ = next(sections(record, ["inspect"], is_fresh=True))
    for event in record.clients[client]:
        event["roles"] = []
    return client


@plant("A1")
def a_call_commits_without_its_role(record):
    for event in record.clients["master"]:
        event["roles"] = []
    return "calls"


@plant("A2")
def a_banned_player_is_welcomed(record):
    for events in record.clients.values():
        for index in reversed([index for index, event in enumerate(events) if event["k"] == "open"]):
            for later in itertools.takewhile(lambda event: event["k"] != "close", events[index:]):
                if later.get("m", {}).get("error", {}).get("code") == "forbidden" and later["m"]["type"] == "goodbye":
                    events.insert(index + 1, {"k": "get", "t": events[index]["t"], "m": {"type": "welcome"}})
                    break
    return "calls" if record.setup["door"] else None


@plant("A3")
def a_kicked_connection_lives_on(record):
    for client in ("p19", "p20", "p21", "p22", "p23", "p24"):
        events = record.clients[client]
        events[:] = [event for index, event in enumerate(events) if index == 0 or event["k"] not in ("open", "close")]
        welcomes = [event for event in events if event.get("m", {}).get("type") == "welcome"]
        events[:] = [event for event in events if event not in welcomes[1:]]
    return "calls" if record.setup["door"] else None


@plant("A4")
def a_repeat_over_http_gets_another_answer(record):
    fact = next(
        fact for fact in record.facts if fact["what"] == "http" and fact["status"] == 200 and fact["name"] == "grant"
    )
    record.facts.append(again := copy.deepcopy(fact))
    again["answer"]["position"] += 1
    return "calls"


@plant("L1")
def a_stream_stands_still(record):
    client = next(sections(record, ["view", "bag", "leaders"]))[0]
    events = record.clients[client]
    events[:] = [event for event in events if event["t"] < record.times["calm"] or event["k"] in ("send", "end")]
    return client


def facts(record, what):
    return (fact for fact in record.facts if fact["what"] == what)


@plant("G5")
def a_player_is_seen_off_between_two_calls(record):
    if record.setup["hooks"]:
        for note, _, save in itertools.islice(
            notes(record, lambda note: note["what"] == "taken" and note["table"] == "player"), 20
        ):
            save(note | {"what": "disconnect"})
        record.skew = record.skew or 1  # So that only the check that needs no clock can notice.
        return "calls"


@plant("S8 (W9)")
def one_frame_passes_over_a_whole_journey(record):
    """Drops most frames, so that each of the others leads over all the places and guilds of eight seconds."""
    for events in record.clients.values():
        kept, due, resumed = [], 0, {event.get("resumes") for event in events}
        for event in events:
            frame = event.get("m", {})
            is_plain = frame.get("type") == "frame" and not (
                frame["reset"] or frame["ended"] or any(s["fresh"] for s in frame["sections"])
            )
            if not is_plain or frame["n"] in resumed or event["t"] > due:
                kept.append(event)
                due = event["t"] + 8 if is_plain else due
        events[:] = kept
    return None if record.skew else "every client"


@plant("T1 (clock)")
def a_tick_runs_again_for_an_earlier_period(record):
    ticks = [entry for entry in record.log if entry["shard"] == 3 and entry["cause"].get("name") == "pulse"]
    ticks[5]["time"], ticks[5]["cause"] = ticks[2]["time"], ticks[2]["cause"]
    record.skew = record.skew or 1
    return "logs"


@plant("T1 (clock)")
def a_row_is_ticked_twice_in_a_period_under_wrong_clocks(record):
    record.skew = record.skew or 1
    return repeat_note(record, lambda note: note["what"] == "tick" and note["id"].startswith("graze")) or "logs"


@plant("T1 (zones)")
def a_row_is_ticked_in_two_zones_in_one_period(record):
    seen = {}
    for note, entry, save in notes(record, lambda note: note["what"] == "tick" and note["id"].startswith("graze")):
        shard, id = seen.setdefault(entry["time"] - entry["cause"]["delay_micros"], (entry["shard"], note["id"]))
        if shard != entry["shard"]:
            save(note | {"id": id})
            return "logs"


@plant("G13")
def a_message_meets_an_older_game(record):
    note, _, save = next(notes(record, lambda note: note["what"] == "taken" and "growth" in record.extras))
    return save(note | {"edition": -1}) or "growth"


@plant("A1 (claim)")
def a_claim_is_missing(record):
    note, _, save = next(notes(record, lambda note: "claim" in note))
    return save(note | {"claim": None}) or "growth"


@plant("G9")
def a_call_meets_a_variant_that_its_game_lacks(record):
    next(entry for entry in record.log if entry["cause"].get("name") == "grow")["cause"]["rejected"] = "no such variant"
    return "growth"


@plant("A7")
def a_guest_becomes_another(record):
    next(fact for fact in facts(record, "guest") if fact["was_rotated"] and "key" in fact)["key"] += 1
    return "guests"


@plant("A7")
def a_guest_is_locked_out(record):
    record.facts.insert(1, next(facts(record, "guest")) | {"error": {"code": "unauthorized"}})
    return "guests"


@plant("B1")
def a_restore_loses_a_row(record):
    picture = record.parts[next(facts(record, "restored"))["name"] + "-picture"]
    return picture.remove(next(line for line in picture if "row" in line)) or "backups"


@plant("B1")
def a_restored_world_takes_a_message_again(record):
    fact = next(facts(record, "restored"))
    taken = (
        change for entry in record.log for change in entry["changes"] if '"taken"' in change["columns"].get("text", "")
    )
    record.parts[fact["name"] + "-log"][0]["changes"].append(next(taken))
    return "backups"


@plant("B2")
def a_moment_lacks_an_acknowledged_call(record):
    next(facts(record, "restored"))["result"]["positions"] = [0] * (SHARED + 1)
    return "backups"


@plant("B5")
def an_export_has_a_row_twice(record):
    lines = record.parts[next(facts(record, "restored"))["name"] + "-export"]
    return lines.append(lines[0]) or "backups"


@plant("O11")
def a_load_doubles_a_row(record):
    entry, change = next(
        (entry, change) for entry in record.log for change in entry["changes"] if change["table"] == "stone"
    )
    return entry["changes"].append(change | {"key": 10**9}) or "loads"


@plant("S5 (effects)")
def a_snapshot_lacks_what_a_request_wrote(record):
    """Makes some late calls the requests of an exchange that every client has had answered."""
    for note, _, save in itertools.islice(notes(record, lambda note: note["what"] == "call"), 30):
        save(note | {"what": "request", "tag": None, "id": "early:"})
    for events in record.clients.values():
        for event in events:
            if event.get("m", {}).get("type") == "call":
                event["m"]["args"]["tag"] = "early"
    return "every client"


@plant("B3")
def the_backup_stops(record):
    del next(facts(record, "verified"))["report"]["moments"][2:]
    return "backups"


@plant("B4")
def a_verified_moment_cannot_be_restored(record):
    next(facts(record, "restored"))["result"] = None
    return "backups"


@plant("M1")
def a_row_is_migrated_twice(record: Record) -> str:
    change = next(change for change in record.pebbles if change["op"] == "update")
    change["columns"]["trail"] += " " + change["columns"]["trail"].split()[-1]
    return "migrations"


@plant("M2")
def a_run_reads_an_unmigrated_row(record: Record) -> str:
    note, _, save = next(notes(record, lambda note: note.get("migrations")))
    save(note | {"trails": ["0"]})
    return "migrations"


@plant("M3")
def a_column_shows_a_dropped_value(record: Record) -> str:
    note, _, save = next(notes(record, lambda note: note.get("migrations") and note["fleeces"]))
    note["fleeces"][0][2] = ["wool0_0"]
    save(note)
    return "migrations"


@plant("T8")
def a_tick_loses_a_period(record: Record) -> str | None:
    note, _, save = next(notes(record, lambda note: note.get("id") == "toll"))
    save(note | {"elapsed": note["elapsed"] - note["ms"]})
    return None if record.skew else "logs"


def changes(record: Record, kind: str, table: str) -> Iterator[tuple[dict, dict]]:
    """Each change to a row of this table, in a transaction with this kind of cause, after its entry."""
    entries = (entry for entry in record.log if entry["cause"]["kind"] == kind)
    return ((entry, change) for entry in entries for change in entry["changes"] if change["table"] == table)


@plant("RM1")
def a_row_is_evicted_twice(record: Record) -> str:
    return repeat_note(record, lambda note: note["what"] == "evicted") or "rooms"


@plant("RM1")
def a_row_is_evicted_from_a_room_that_exists(record: Record) -> str:
    entry, change = next(changes(record, "evict", "player"))
    room = {"op": "insert", "table": change["old"]["at"]["table"], "key": change["old"]["at"]["in"], "columns": {}}
    earlier = (e for e in record.log if (e["shard"], e["position"]) == (entry["shard"], entry["position"] - 1))
    return next(earlier)["changes"].append(room) or "rooms"


@plant("RM1")
def a_player_is_deleted_with_its_room(record: Record) -> str:
    entry, change = next(changes(record, "evict", "player"))
    entry.update(cause={"kind": "stranded"}, changes=[change | {"op": "delete", "columns": change["old"]}])
    return "rooms"


@plant("RM1")
def a_row_outlives_its_room(record: Record) -> str:
    rocks = changes(record, "stranded", "rock")
    entry, change = next(pair for pair in rocks if pair[1]["columns"]["at"]["in"] not in ROOMS)
    return entry["changes"].remove(change) or "rooms"


@plant("RM2")
def a_new_room_has_the_old_ones_rows(record: Record) -> str:
    entry, room = next(changes(record, "call", "den"))
    earlier = (e for e in record.log if (e["shard"], e["position"]) == (entry["shard"], entry["position"] - 1))
    rock = {"op": "insert", "table": "rock", "key": 9, "columns": {"at": dict(table="den", x=1, y=1)}}
    rock["columns"]["at"]["in"] = room["key"]
    return next(earlier)["changes"].append(rock) or "rooms"


@plant("RM2")
def an_empty_rooms_key_is_not_free(record: Record) -> str:
    entry, _ = next(changes(record, "call", "den"))
    entry["cause"]["rejected"] = BEING_EMPTIED
    return "rooms"


@plant("G2")
def a_player_is_evicted_without_its_bag(record: Record) -> str:
    entry, change = next(changes(record, "evict", "item"))
    return entry["changes"].remove(change) or "rooms"


@plant("G2")
def a_guild_goes_with_its_room_and_leaves_its_lines(record: Record) -> str:
    entry, change = next(changes(record, "stranded", "line"))
    return entry["changes"].remove(change) or "rooms"


@plant("RM3")
def a_search_finds_a_row_behind_a_wall(record: Record) -> str:
    note, _, save = next(notes(record, lambda note: note.get("housed") and note["housed"] != note["all"]))
    return (
        save(note | {"within": sorted({*note["within"], *note["all"]} - {*note["housed"]} | {note["key"]})}) or "rooms"
    )


def put_next_door(record: Record, kind: str, table: str) -> str:
    """Moves a row or an event that a view shows from a den to the hut with its key, both in the logs and in the view."""
    found = ops(record, ["view"], kind)
    client, _, op = next(each for each in found if each[2]["table"] == table and "in" in each[2]["row"]["at"])
    next_door = {"den": "hut", "hut": "den"}[op["row"]["at"]["table"]]
    for entry in record.log:
        for change in entry["changes"]:
            is_there = kind != "event" or (entry["shard"], entry["position"]) == (op["shard"], op["position"])
            if is_there and (change["table"], change["key"]) == (table, op["key"]) and "at" in change["columns"]:
                change["columns"]["at"]["table"] = next_door
    op["row"]["at"]["table"] = next_door
    return client


@plant("S8")
def an_event_is_heard_through_a_wall(record: Record) -> str:
    return put_next_door(record, "event", "shout")


@plant("R1")
def a_view_shows_a_row_through_a_wall(record: Record) -> str:
    return put_next_door(record, "enter", "rock")


@plant("R7")
def a_view_keeps_a_row_that_its_centres_column_now_hides(record: Record) -> str:
    for client, all_ops, op in ops(record, ["spy"], "leave"):
        if sum(other["key"] == op["key"] for other in all_ops) == 1:
            return all_ops.remove(op) or client
    raise StopIteration


def keep_work(record: Record) -> str:
    """A distant host is the only fault, and keeps its writers and zones."""
    record.faults, record.setup["reshape"] = [], False
    next(facts(record, "slow host")).update(faults=[DISTANT], samples=[[9, 9]] * 20)
    return "hosts"


@plant("H1")
def a_slow_node_keeps_its_writers(record: Record) -> str:
    return keep_work(record)


@plant("H2")
def a_lagging_gateway_keeps_its_zones(record: Record) -> str:
    return keep_work(record)


def stop_a_zone(record: Record, promise: str) -> str:
    record.faults = []
    fact = next(fact for fact in facts(record, "should heal") if fact["promise"] == promise)
    for entry in record.log:
        if entry["shard"] == TICKING[0] and fact["began"] < entry["time"] / 1e6 <= fact["t"]:
            entry["time"] = round(fact["t"] * 1e6) + 1000
    return "demotions"


@plant("H3")
def a_zone_waits_for_a_demoted_replica(record: Record) -> str:
    return stop_a_zone(record, "H3")


@plant("H4")
def a_zone_waits_for_a_machine_that_was_given_up(record: Record) -> str:
    return stop_a_zone(record, "H4")


def count(promise, part):
    findings = Findings()
    history = History(spoilt, findings)
    for each in spoilt.clients if part == "every client" else [part]:
        check_one(history, findings, each)
    return [] if is_untimed and promise not in findings.certain else findings.broken[promise]


def try_one(index):
    promise, function = PLANTS[index]
    try:
        part = function(spoilt)
    except StopIteration:
        part = None
    return (
        function.__name__.replace("_", " "),
        promise,
        part and bool(set(count(promise, part)) - set(before.broken.get(promise, ()))),
    )


def try_all(record, findings, jobs, untimed=False):
    """The names of the plants that were not found. Each has a process of its own, and so a copy of the record."""
    global spoilt, before, is_untimed
    spoilt, before, is_untimed = record, findings, untimed
    with multiprocessing.get_context("fork").Pool(jobs, maxtasksperchild=1) as pool:
        results = pool.map(try_one, range(len(PLANTS)), chunksize=1)
    for name, promise, found in results:
        print(f"planted, {'no place for it' if found is None else 'found' if found else 'MISSED'}: {name} ({promise})")
    return [name for name, _, found in results if found is False]
