"""Faults planted in what the post and the binary players left: in the logs, in streams, and in the last readings."""

from copy import copy, deepcopy
from math import inf

from . import later, newcomers
from .planted import EVERYWHERE, IN_LOGS, IN_STREAMS, got, is_call, ops_of, plant
from .record import CLOCK_ERROR_S, GUESTS, Broken

NEVER_CAME = 999_998


def is_letter(transaction, fate):
    cause = transaction["cause"]
    return cause.get("fate") == fate and cause["message"]["to"]["table"] == "courier"


def is_a(transaction, kind):
    return transaction["cause"]["kind"] == kind and transaction["cause"]["row"]["table"] == "courier"


def make_idle(transaction):
    transaction |= {"cause": {"kind": "upkeep"}, "changes": [], "sent": []}
    return [transaction]


@plant(IN_LOGS, "whole")
def a_letter_handled_twice(transaction):
    if is_letter(transaction, "handled") and "got" in (change := transaction["changes"][0])["columns"]:
        change["columns"]["got"] += change["columns"]["got"] - change["old"]["got"]
        return [transaction]


@plant(IN_LOGS, "messages once")
def a_letter_lost(transaction):
    return make_idle(transaction) if is_letter(transaction, "dead") else None


@plant(IN_LOGS, "whole")
def a_failed_handler_leaving_a_write(transaction):
    if is_letter(transaction, "handled") and not transaction["cause"]["message"]["returning"]:
        transaction["cause"]["fate"] = "returned"
        return [transaction]


@plant(IN_LOGS, "whole")
def a_letter_meeting_an_older_game(transaction):
    if is_letter(transaction, "handled") and (message := transaction["cause"]["message"])["returning"]:
        if message["handler"].startswith("express"):
            transaction["cause"]["fate"], transaction["changes"] = "dead", []
            return [transaction]


@plant(IN_LOGS, "whole")
def a_rejected_call_sending_a_letter(transaction):
    if is_call(transaction, "mail"):
        transaction["cause"]["rejected"] = transaction["cause"].pop("committed")
        return [transaction]


@plant(IN_LOGS, "whole")
def a_row_missing_from_an_index(transaction):
    if is_call(transaction, "census") and transaction["cause"]["committed"]:
        transaction["cause"]["committed"].pop()
        return [transaction]


@plant(IN_LOGS, "well formed")
def a_new_column_given_by_number(transaction):
    for change in transaction["changes"]:
        if change["op"] == "update" and "mark_1" in change["columns"]:
            change["columns"]["11"] = change["columns"].pop("mark_1")
            return [transaction]


@plant(IN_LOGS, "timers once")
def a_cancelled_timer_firing(transaction):
    return make_idle(transaction) if is_call(transaction, "wind") else None


@plant(IN_LOGS, "timers once")
def a_timer_firing_early(transaction):
    if is_call(transaction, "wrap"):
        transaction["cause"]["args"]["ms"] += 60_000
        return [transaction]


@plant(IN_LOGS, "hooks in turn")
def a_player_coming_twice(transaction):
    if is_a(transaction, "disconnect"):
        transaction["cause"]["kind"] = "connect"
        return [transaction]


@plant(IN_LOGS, "hook first")
def a_call_before_its_player_has_come(transaction):
    if transaction["cause"]["kind"] == "upkeep" and not transaction["changes"]:
        id, row = {"caller": NEVER_CAME, "session": 1, "number": 1}, {"table": "courier", "key": NEVER_CAME}
        transaction["cause"] = {"kind": "call", "id": id, "name": "stamp", "args": {}, "row": row, "rejected": "no row"}
        return [transaction]


@plant(IN_STREAMS, "hooks in turn")
def a_player_seen_off_while_it_plays(event):
    """Its first calls are made just before its parting."""
    if event["parting"] and (event.get("sent") or event.get("got", {})).get("number", inf) <= 10:
        return [event | {"time": event["parting"] - 5}]


@plant(IN_STREAMS, "redefined")
def a_redefined_query_going_on_in_silence(event):
    if frame := got(event, "frame", reset="redefined"):
        frame["reset"] = None
        return [event]


@plant(IN_STREAMS, "resumes")
def a_reset_for_a_query_that_was_not_redefined(event):
    if ops_of(event, "update"):
        event["got"]["reset"] = "redefined"
        return [event]


@plant(IN_STREAMS, "resumes")
def a_redefinition_blamed_on_the_token(event):
    if event["after"] == "frame" and (frame := got(event, "frame", reset="redefined")):
        frame["reset"] = "bad_token"
        return [event]


@plant(IN_STREAMS, "true results", "no gaps or repeats")
def a_wrong_value_in_binary(event):
    for _, op in ops_of(event, "enter"):
        if op["table"] == "courier" and event["got"]["token"].startswith("["):
            op["row"]["debt"] += 1
            return [event]


@plant(IN_STREAMS, "identity")
def a_guest_taken_for_another(event):
    if (welcome := got(event, "welcome")) and welcome["caller"] in GUESTS:
        welcome["caller"] += 1
        return [event]


@plant(IN_STREAMS, "identity")
def an_expired_jwt_welcomed(event):
    if event.get("opened", {}).keys() == {"url", "session"}:
        event["opened"]["bad_credential"] = event["time"] - 600
        return [event]


@plant(IN_STREAMS, "true answers")
def a_call_refused_for_a_clock_that_was_right(event):
    if answer := got(event, "answer", outcome="committed"):
        answer |= {"outcome": "refused", "error": {"code": "clock"}}
        return [event]


@plant(IN_STREAMS, "limits")
def a_flood_let_through(event):
    """A guest's steady flood takes half the time."""
    if event["last"].get("is_steady") and (event.get("sent", {}).get("type") == "call" or got(event, "answer")):
        return [event | {"time": event["time"] / 2}]


EVERYWHERE |= {a_cancelled_timer_firing, a_player_seen_off_while_it_plays, a_flood_let_through}
IN_ENDING = {}  # These change what the replay gathered, and the notes.


def readings(notes):
    return [fact for fact in notes["facts"] if fact["what"] == "dead letters"]


@plant(IN_ENDING, "dead letters")
def a_dead_letter_lost(_history, notes):
    lost = next(letter for reading in readings(notes) for letter in reading["letters"])
    for reading in readings(notes):
        reading["letters"] = [letter for letter in reading["letters"] if letter != lost]


@plant(IN_ENDING, "dead letters")
def a_cleared_letter_coming_back(_history, notes):
    cleared = next(r for r in readings(notes) if r["cleared"] and r["succeeded"] and r["letters"])
    readings(notes)[-1]["letters"].append(deepcopy(cleared["letters"][0]))


@plant(IN_ENDING, "timers once")
def a_timer_lost(history, _notes):
    history.post.timers["courier", 1] = 0, 0, 0, 1


@plant(IN_ENDING, "messages once")
def a_letter_returned_from_a_row_that_exists(history, _notes):
    _, *times_and_place = history.given_up[-1]
    history.given_up.append((("player", 1), *times_and_place))


@plant(IN_ENDING, "hooks in turn")
def a_player_online_for_ever(_history, notes):
    del notes["sessions"][next(iter(notes["sessions"]))]


@plant(IN_ENDING, "hooks in turn")
def a_player_seen_off_while_it_stays(history, notes):
    stay = next(fact for fact in notes["facts"] if fact["what"] == "stayed")
    history.post.partings.append((stay["key"], (stay["began"] + stay["time"]) / 2, "a shard"))


@plant(IN_ENDING, "hook first")
def a_call_before_its_player_has_come_back(history, notes):
    """It was seen off a moment after it had connected again, as may happen, but its call did not wait."""
    id, attempt = next(
        each for each in newcomers.attempts(notes) if history.clock_error_s(each[1]["opened"] + 0.1) == CLOCK_ERROR_S
    )
    history.post.offline_calls.append((id, attempt["opened"] + 0.1, "a shard"))


@plant(IN_ENDING, "refusals")
def a_newcomer_refused_for_a_call_that_ran(_history, notes):
    notes["visits"][0]["attempts"][-1]["got"] = {"outcome": "refused", "error": {"code": "unavailable"}}


@plant(IN_ENDING, "recovers")
def a_newcomer_never_served(_history, notes):
    del notes["visits"][0]["ended"]


@plant(IN_ENDING, "no call fails")
def a_newcomer_refused_while_the_directory_is_stopped(_history, notes):
    stop = next(fault for fault in notes["faults"] if fault["fault"] == "directory stopped")
    visit = next(visit for visit in notes["visits"] if newcomers.faults_of(visit, notes["faults"]) == [stop])
    refusal = {"outcome": "refused", "error": {"code": "unavailable"}}
    visit["attempts"].append({"number": 0, "opened": visit["began"], "got": refusal})


@plant(IN_ENDING, "refuses in time")
def a_newcomer_kept_waiting_by_a_stopped_shard(_history, notes):
    attempts = (attempt for _, attempt in newcomers.attempts(notes) if newcomers.in_an_outage(attempt, notes["faults"]))
    attempt = next(attempt for attempt in attempts if attempt["got"].get("outcome") == "refused")
    attempt["answered"] = attempt["sent"] + newcomers.REFUSAL_S + 0.1


@plant(IN_ENDING, "editions")
def an_edition_running_before_it_is_published(history, _notes):
    _, time_s, place = history.post.editions_run[0]
    history.post.editions_run.append((2, time_s - 60, place))


@plant(IN_ENDING, "editions")
def an_old_edition_running_on(history, notes):
    notes["timed"] = True
    history.post.editions_run.append((1, notes["to"] + 60, "a shard"))
    notes["facts"].append({"what": "published", "edition": 2, "began": 0, "time": notes["to"]})


def is_caught(name, history, notes):
    planter, promises = IN_ENDING[name]
    history, notes = copy(history), deepcopy(notes)
    history.post, history.given_up = deepcopy(history.post), list(history.given_up)
    try:
        planter(history, notes)
        later.check(history, notes)
    except Broken as broken:
        return broken.promise in promises
    except (StopIteration, IndexError):
        pass  # The record has nothing to spoil.
    return False
