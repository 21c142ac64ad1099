"""Faults planted in the record of one trial: in the operator's notes, or across a stretch of the sentinels' tapes.

A planter changes what it is given. It is left out of a run that lacks its trial, or that judges no waits.
"""

from copy import deepcopy

from . import operations, waits
from .planted import got
from .record import Broken

IN_WAITS, IN_FACTS = {}, {}


def plant(where, promise, suits):
    """`suits` is the name or the cost of a fault, or the kind of a fact."""

    def register(planter):
        where[planter.__name__.replace("_", " ")] = planter, promise, suits
        return planter

    return register


def during(fault, events):
    return [event for event in events if fault["from"] < event["time"] < fault["held"]]


def hold_up(events, fault, type, seconds, **fields):
    """Nothing of this type comes for so long after the fault began."""
    for event in events:
        if got(event, type, **fields) and fault["began"] < event["time"]:
            event["time"] = max(event["time"], fault["began"] + seconds)


@plant(IN_WAITS, "fails over in time", "failover")
def a_slow_failover(events, fault, _stopped):
    hold_up(events, fault, "answer", waits.ACK_S + 0.1)


@plant(IN_WAITS, "fails over in time", "resume")
def a_slow_resume(events, fault, _stopped):
    hold_up(events, fault, "frame", waits.VIEW_S + 0.5)


@plant(IN_WAITS, "refuses in time", "outage")
def calls_kept_waiting_by_a_stopped_shard(events, fault, stopped):
    if stopped:
        hold_up(events, fault, "answer", 2 * waits.REFUSAL_S + 0.5, outcome="refused")


@plant(IN_WAITS, "refuses in time", "outage")
def a_goodbye_in_place_of_each_refusal(events, fault, stopped):
    for event in events if stopped else []:
        if fault["from"] < event["time"] and (answer := got(event, "answer", outcome="refused")):
            event["got"] = {"type": "goodbye", "error": answer["error"]}


@plant(IN_WAITS, "stalls are told", "outage")
def a_stall_kept_secret(events, _fault, _stopped):
    events[:] = [event for event in events if not got(event, "stalled")]


@plant(IN_WAITS, "carries on", "outage")
def a_stream_held_up_by_another_shard(events, fault, stopped):
    if not stopped:
        hold_up(events, fault, "frame", fault["held"] - fault["began"])


@plant(IN_WAITS, "carries on", "directory stopped")
def calls_held_up_by_the_directory(events, fault, _stopped):
    hold_up(events, fault, "answer", fault["held"] - fault["began"])


@plant(IN_WAITS, "carries on", "crowd that does not read")
def a_stream_held_up_by_slow_readers(events, fault, _stopped):
    hold_up(events, fault, "frame", waits.VIEW_S + 0.5)


@plant(IN_WAITS, "no call fails", "nothing")
def a_call_refused_for_no_reason(events, fault, _stopped):
    for event in during(fault, events)[::-1]:
        if answer := got(event, "answer"):
            answer["outcome"] = "refused"


@plant(IN_WAITS, "identity", "failover")
def a_connection_outlasting_its_jwt(events, _fault, _stopped):
    for event in events:
        if "expires" in event.get("opened", {}):
            event["opened"]["expires"] -= waits.EXPIRY_S + 1


@plant(IN_WAITS, "needs a majority", "outage")
def a_commit_without_a_majority(events, fault, stopped):
    for event in during(fault, events) if stopped else []:
        if answer := got(event, "answer", outcome="refused"):
            answer |= {"outcome": "committed", "shard": min(stopped), "position": 1}


@plant(IN_FACTS, "bounded memory", "crowd")
def memory_spent_on_slow_readers(fact):
    fact["memory"][-1] = fact["memory"][0] + operations.SLOW_SOCKETS_BYTES + 1


@plant(IN_FACTS, "reshapes", "drained")
def a_replica_left_on_a_drained_node(fact):
    fact["replicas"] = 1


@plant(IN_FACTS, "reshapes", "added")
def a_new_server_left_idle(fact):
    fact["has_a_share"] = False


@plant(IN_FACTS, "needs a majority", "status")
def two_replicas_on_one_machine(fact):
    for index, node in enumerate(fact["nodes"]):
        node["machine"] = index % 2


@plant(IN_FACTS, "limits", "door")
def a_guest_beyond_its_limits(fact):
    fact["codes"]["33 subscriptions of a guest"][-1] = "taken"


@plant(IN_FACTS, "identity", "guest")
def a_guest_with_a_members_key(fact):
    fact["key"] = 7


@plant(IN_FACTS, "editions", "harmful game")
def a_column_dropped_by_a_publish(fact):
    fact["is_taken"] = True


@plant(IN_FACTS, "recovers", "flood")
def a_zone_stuck_after_a_flood(fact):
    fact["recovered"] = False


@plant(IN_FACTS, "scrubs", "scrub")
def damage_left_on_a_disk(fact):
    fact["found_again"] = 1


@plant(IN_FACTS, "at most once", "forgotten")
def a_forgotten_call_run_again(fact):
    fact["after"][0] = fact["before"][0] | {"position": 10**9}


@plant(IN_FACTS, "TLS", "tls")
def a_client_served_without_tls(fact):
    fact["is_plain_served"] = True


@plant(IN_FACTS, "TLS", "tls")
def a_session_that_only_one_edge_resumes(fact):
    fact["is_resumed"] = False


@plant(IN_FACTS, "TLS", "renewal")
def a_half_written_certificate_taken(fact):
    fact["is_old_kept"] = False


@plant(IN_FACTS, "TLS", "renewal")
def a_new_certificate_ignored(fact):
    fact["is_new_served"] = False


@plant(IN_FACTS, "sent elsewhere", "stranded")
def an_edge_ready_with_no_gateway(fact):
    fact["is_ready"] = True


def faults_for(name, notes):
    return [fault for fault in notes["faults"] if IN_WAITS[name][2] in (fault["fault"], fault["cost"])]


def names(notes):
    in_waits = [name for name in IN_WAITS if notes["timed"] and faults_for(name, notes)]
    return in_waits + [name for name, (*_, kind) in IN_FACTS.items() if any(f["what"] == kind for f in notes["facts"])]


def is_caught(name, history, tapes, notes):
    """Whether the fault is found, as a breach of the right promise. `tapes` yields sentinels' posts and events."""
    planter, promise, suits = IN_FACTS.get(name) or IN_WAITS[name]
    try:
        if name in IN_FACTS:
            fact = deepcopy(next(fact for fact in notes["facts"] if fact["what"] == suits))
            planter(fact)
            operations.check(history, {"facts": [fact]})
            return False
        fault = max(faults_for(name, notes), key=lambda fault: fault["held"] - fault["began"])
        for post, events in tapes:
            planter(events, fault, waits.stopped_by(fault, notes)[0] & {post})
            waits.check_outages(notes, events)
            waits.Watch(notes, post, events).check()
    except Broken as broken:
        return broken.promise == promise
    return False
