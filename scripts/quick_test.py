"""`./test quick`: runs the tests of the cores and a few simulator seeds, all side by side.

It builds the whole workspace, as `./test` does. Cargo would build the dependencies again for any
smaller set of crates, because their features would differ.
"""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

# Their tests start processes, use real time, or run thousands of seeds.
SLOW_CRATES = {"bench", "net", "operator", "server", "sim", "storage", "zonedb"}
SEEDS = 32


@dataclass
class Suite:
    name: str
    command: list[str]
    folder: Path


def build() -> list[Suite]:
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
            if folder.name not in SLOW_CRATES:
                suites.append(Suite(f"{folder.name}: {target}", [executable, "--quiet"], folder))
        elif target == "zonedb-sim":
            suites.append(Suite(f"sim: {SEEDS} seeds", [executable, f"--seeds={SEEDS}"], folder))
    return suites


def run(suite: Suite) -> subprocess.CompletedProcess[str]:
    return subprocess.run(suite.command, cwd=suite.folder, capture_output=True, text=True, check=False)


def main() -> int:
    suites, failed = build(), 0
    began = time.monotonic()
    with ThreadPoolExecutor(len(suites)) as pool:
        names = {pool.submit(run, suite): suite.name for suite in suites}
        for future in as_completed(names):
            result = future.result()
            if result.returncode != 0:
                failed += 1
                print(result.stdout + result.stderr)
            verdict = "FAILED" if result.returncode != 0 else "ok"
            print(f"{verdict:6} {time.monotonic() - began:3.0f} s  {names[future]}", flush=True)
    print(f"suites: {len(suites) - failed} passed, {failed} failed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
