#!/usr/bin/env python3
"""Changes that nobody else can see, and the closings that those cause, make the zones of an idle world commit."""

from bench_kit import play, verdict

run = play("ten_walkers.toml")
calls, frames = (run.report["per_second"][it] for it in ("calls", "frames"))
transactions = sum(run.rates("node", "transactions_total", 5, 20).values())
verdict(
    transactions > 800,
    f"{calls:.0f} calls a second in one zone made {transactions:.0f} transactions and {frames:.0f} frames a second, "
    f"and each idle player got {run.value('down_kbps'):.2f} kbit/s",
)
