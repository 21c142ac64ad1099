#!/usr/bin/env python3
"""Following three friends in other zones makes the nodes commit about nine empty transactions for each call."""

from bench_kit import play, verdict

run = play("party_frames.toml")
calls = run.report["per_second"]["commits"]
transactions = sum(run.rates("node", "transactions_total", 5, 20).values())
frames, grouped = (sum(run.rates("gateway", f"gateway_frames_{it}total", 5, 20).values()) for it in ("", "in_groups_"))
verdict(
    transactions > 5 * calls,
    f"{calls:.0f} calls a second made {transactions:.0f} transactions a second, or {transactions / calls:.1f} each; "
    f"the median view took {run.value('view_ms', 'p50'):.0f} ms, and groups made {grouped / frames:.0%} of the frames",
)
