"""Runs the Rust tests for `./test`. With `quick`, it runs only the cores' tests and a few seeds.

Suites that do not depend on real time run side by side. Each of the others has the machine alone.

It always builds the whole workspace. Cargo would build the dependencies again for any
smaller set of crates, because their features would differ.
"""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

# Their tests start servers or use real time.
REAL_TIME_CRATES = {"bench", "net", "operator", "server", "zonedb"}
# Their tests try thousands of seeds or faults.
SLOW_CRATES = {"sim", "storage"}
SEEDS = 32


@dataclass
class Suite:
    name: str
    command: list[str]
    folder: Path


def build(is_quick: bool) -> list[Suite]:
    command = ["cargo", "test", "--workspace", "--locked", "--no-run"]
    command += ["--message-format=json-render-diagnostics"]
    built = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    if built.returncode != 0:
        sys.exit(built.returncode)
    suites = []
    for artifact in map(json.loads, built.stdout.splitlines()):
        if not (executable := artifact.get("executable")):
            continue
        folder, target = Path(artifact["manifest_path"]).parent, artifact["target"]["name"]
        if artifact["profile"]["test"]:
            if not (is_quick and folder.name in REAL_TIME_CRATES | SLOW_CRATES):
                suites.append(Suite(f"{folder.name}: {target}", [executable, "--quiet"], folder))
        elif is_quick and target == "zonedb-sim":
            suites.append(Suite(f"sim: {SEEDS} seeds", [executable, f"--seeds={SEEDS}"], folder))
    return suites


def run(suite: Suite) -> subprocess.CompletedProcess[str]:
    return subprocess.run(suite.command, cwd=suite.folder, capture_output=True, text=True, check=False)


def run_all(suites: list[Suite], at_once: int) -> int:
    """Returns how many of the suites failed."""
    began, failed = time.monotonic(), 0
    with ThreadPoolExecutor(at_once) as pool:
        names = {pool.submit(run, suite): suite.name for suite in suites}
        for future in as_completed(names):
            result = future.result()
            failed += result.returncode != 0
            verdict = "FAILED" if result.returncode != 0 else "ok"
            print(f"{verdict:6} {time.monotonic() - began:3.0f} s  {names[future]}")
            summary = result.stdout.strip().rpartition("\n")[2]
            print(result.stdout + result.stderr if result.returncode != 0 else summary, flush=True)
    return failed


def main() -> int:
    suites = build(is_quick=sys.argv[1:] == ["quick"])
    alone = [suite for suite in suites if suite.folder.name in REAL_TIME_CRATES]
    together = [suite for suite in suites if suite not in alone]
    failed = run_all(together, len(together)) + run_all(alone, 1)
    print(f"suites: {len(suites) - failed} passed, {failed} failed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
