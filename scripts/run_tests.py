"""Runs every check and every test, and installs what they need.

./test               everything
./test quick         the cores' tests and a few seeds of the simulator
./test CRATE [NAME]  the tests of one crate, such as shard, or only those with NAME in their names

Each step's output is in target/test-logs, and is printed if the step fails.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from pathlib import Path
from threading import Lock, Semaphore
from typing import Any

TARGET = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
LOGS = TARGET / "test-logs"
DEBUG, RELEASE = TARGET / "debug/zonedb", TARGET / "release/zonedb"
CORES = len(os.sched_getaffinity(0))

# Cargo would build the dependencies again for any smaller set of crates, because their features would differ.
CARGO_TEST = ["cargo", "test", "--workspace", "--locked"]
# Their tests start servers or use real time.
REAL_TIME_CRATES = {"bench", "net", "operator", "server", "zonedb"}
# Their tests try thousands of seeds or faults.
SLOW_CRATES = {"sim", "storage"}
QUICK_SEEDS = 32

# Work that only computes gets the time that servers leave. The release build comes first, because tests wait for it.
BEHIND_SERVERS = ["nice", "-n", "10"]
WHEN_IDLE = ["chrt", "--idle", "0"]
MEMORY_FOLDER, MEMORY_FOLDER_BYTES = Path("/dev/shm"), 8 << 30
# Priorities protect servers from the steps that only compute, but not from each other. The longest steps with servers
# each take up to about this many cores. See journal/test-loop.md.
CORES_A_STEP_WITH_SERVERS = 10
# A commit's verdict must not depend on the cases that proptest happens to draw. Plain `cargo test` draws new ones.
PROPTEST_SEED = "1"
# The C# tests take ports from 8,000, the Rust tests from 9,700, and the TypeScript tests from 22,000.
AUDIT_PORTS, SHORT_AUDIT_PORT, KNOWN_BUGS_PORT = "2000-3999", "4000", "4200"


@dataclass
class Step:
    name: str
    command: list[str | Path]
    starts_servers: bool = False
    folder: Path = Path()
    variables: dict[str, str] = field(default_factory=dict)


def files_in_memory(variable: str = "TMPDIR") -> dict[str, str]:
    """Whatever else is written to the disk delays the nodes' syncs, and a node with slow syncs gives up its writers."""
    has_room = MEMORY_FOLDER.is_dir() and shutil.disk_usage(MEMORY_FOLDER).free > MEMORY_FOLDER_BYTES
    is_usable = has_room and not os.statvfs(MEMORY_FOLDER).f_flag & os.ST_NOEXEC
    return {variable: str(MEMORY_FOLDER)} if is_usable else {}


@dataclass
class Artifact:
    """An executable that cargo has built."""

    folder: Path
    target: str
    path: str
    is_test: bool

    def suite(self) -> Step:
        name = f"{self.folder.name}: {self.target}"
        if self.folder.name in REAL_TIME_CRATES:
            return Step(name, [self.path, "--quiet"], True, self.folder, files_in_memory("TEST_MEMORY_FOLDER"))
        return Step(name, [*WHEN_IDLE, self.path, "--quiet"], False, self.folder, files_in_memory())


class Runner:
    """Runs each step as soon as the steps that it needs have passed."""

    def __init__(self) -> None:
        self.began = time.monotonic()
        self.threads = ThreadPoolExecutor(max_workers=256)
        self.room_for_servers = Semaphore(max(1, CORES // CORES_A_STEP_WITH_SERVERS))
        self.output = Lock()
        self.results: dict[str, Future[bool]] = {}
        LOGS.mkdir(parents=True, exist_ok=True)

    def start(self, step: Step, *needs: Future[bool]) -> Future[bool]:
        assert step.name not in self.results, f"two steps are called {step.name}"
        self.results[step.name] = self.threads.submit(self.run_after, step, needs)
        return self.results[step.name]

    def run_after(self, step: Step, needs: tuple[Future[bool], ...]) -> bool:
        if not all(need.result() for need in needs):
            return False
        if not step.starts_servers:
            return self.run(step)
        with self.room_for_servers:
            return self.run(step)

    def run(self, step: Step) -> bool:
        log, began = LOGS / f"{'-'.join(step.name.replace(':', '').split())}.log", time.monotonic()
        with log.open("w") as file:
            environment = os.environ | step.variables
            code = subprocess.call(
                step.command, cwd=step.folder, env=environment, stdin=subprocess.DEVNULL, stdout=file, stderr=file
            )
        text, now = log.read_text(errors="replace").strip(), time.monotonic()
        with self.output:
            print(f"{'FAILED' if code else 'ok':6} at {now - self.began:4.0f} s, in {now - began:3.0f} s  {step.name}")
            if text:
                print(text if code else text.rpartition("\n")[2])
            sys.stdout.flush()
        return code == 0

    def finish(self) -> int:
        failed = [name for name, result in self.results.items() if not result.result()]
        if failed:
            print(f"\nThese steps failed, or needed one that failed: {', '.join(failed)}")
        print(f"\nAfter {time.monotonic() - self.began:.0f} s:")
        print(f"steps: {len(self.results) - len(failed)} passed, {len(failed)} failed")
        return int(bool(failed))


def name_of(target: dict[str, Any]) -> str:
    return "unit tests" if target["kind"] == ["lib"] else target["name"]


def build(*targets: str) -> list[Artifact]:
    """Builds the tests, and with them the binaries. Returns nothing if that fails, which cargo has reported."""
    command = [*CARGO_TEST, "--no-run", "--message-format=json-render-diagnostics", *targets]
    built = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    if built.returncode != 0:
        return []
    return [
        Artifact(Path(it["manifest_path"]).parent, name_of(it["target"]), it["executable"], it["profile"]["test"])
        for it in map(json.loads, built.stdout.splitlines())
        if it.get("executable")
    ]


def install(group: str) -> Step:
    return Step(f"tools for {group}", ["scripts/install-test-tools", group])


def test_everything() -> int:
    runner = Runner()
    start = runner.start
    tools = {group: start(install(group)) for group in ("lint", "cluster", "typescript", "csharp", "packaging", "bugs")}
    start(Step("format", ["cargo", "fmt", "--all", "--check"]), tools["lint"])
    start(Step("lint", ["testing/lint/run"]), tools["lint"])
    start(Step("monitoring", ["monitoring/test.sh"]))
    programs = ["--workspace", "--bin", "zonedb", "--bin", "zonedb-bench"]
    release = start(Step("release build", [*BEHIND_SERVERS, "cargo", "build", "--release", "--locked", *programs]))

    suites = [artifact for artifact in build() if artifact.is_test]
    if not suites:
        runner.finish()
        return 1
    # Otherwise the system writes the build out later, while nodes are waiting for their syncs.
    os.sync()
    # The longest steps come first, since steps with servers may have to take turns.
    for artifact in sorted(suites, key=lambda it: it.target != "cluster"):
        start(artifact.suite(), *([tools["cluster"]] if artifact.target == "cluster" else []))
    # No test of the clients or the packages cuts the power or times a sync, so they leave the disk to those that do.
    off_disk = files_in_memory()
    typescript_tests = Step("TypeScript", ["clients/typescript/test.sh", DEBUG], True, variables=off_disk)
    typescript = start(typescript_tests, tools["typescript"])
    audit_ports = {"AUDIT_PORTS": os.environ.get("AUDIT_PORTS", AUDIT_PORTS)}
    audit = start(Step("audit", ["testing/audit/run", "--short", DEBUG.parent], True, variables=audit_ports))
    start(Step("C#", ["clients/csharp/test.sh", DEBUG], True, variables=off_disk), tools["csharp"])
    # Both steps compile the TypeScript client, in the same folder.
    packaging = Step("packaging", ["packaging/test.sh", DEBUG], True, variables=off_disk)
    start(packaging, tools["packaging"], tools["lint"], typescript)
    start(Step("tests of the audit", ["testing/audit/.venv/bin/python", "-B", "testing/audit/tests.py"]), audit)
    start(Step("short audit", ["testing/audit/short", RELEASE], True, variables={"PROBE_PORT": SHORT_AUDIT_PORT}), release)
    start(Step("examples in comments", [*BEHIND_SERVERS, *CARGO_TEST, "--doc", "--quiet"]))
    clippy = ["cargo", "clippy", "--workspace", "--all-targets", "--locked", "--", "-D", "warnings"]
    start(Step("Clippy", [*BEHIND_SERVERS, *clippy]), tools["lint"])
    # Some of these scripts overload their servers on purpose, so no other step runs beside them.
    wait(runner.results.values())
    known_bugs: list[str | Path] = ["testing/known-bugs/run", "--binary", RELEASE]
    start(Step("known bugs", known_bugs, True, variables={"PROBE_PORT": KNOWN_BUGS_PORT}), release, tools["bugs"])
    return runner.finish()


def test_quickly() -> int:
    artifacts, runner = build(), Runner()
    for artifact in artifacts:
        if artifact.is_test and artifact.folder.name not in REAL_TIME_CRATES | SLOW_CRATES:
            runner.start(artifact.suite())
        elif not artifact.is_test and artifact.target == "zonedb-sim":
            runner.start(Step(f"sim: {QUICK_SEEDS} seeds", [artifact.path, f"--seeds={QUICK_SEEDS}"]))
    return runner.finish() if artifacts else 1


def flags_for(package: dict[str, Any]) -> list[str]:
    """Returns the flags that make cargo build a package's tests. `--lib` also builds the other crates' unit tests."""
    flags: list[str] = []
    for target in package["targets"]:
        if target["test"]:
            kind = target["kind"][0]
            flags += ["--lib"] if kind == "lib" else [f"--{kind}", target["name"]]
    return flags


def test_crate(crate: str, *names: str) -> int:
    metadata = subprocess.check_output(["cargo", "metadata", "--no-deps", "--format-version=1"])
    packages = {Path(package["manifest_path"]).parent.name: package for package in json.loads(metadata)["packages"]}
    folder = crate.removeprefix("zonedb-")
    if folder not in packages:
        sys.exit(f"There is no crate called {crate}. The crates are {', '.join(sorted(packages))}.")
    if folder == "zonedb":
        subprocess.run(install("cluster").command, check=True)
    flags = flags_for(packages[folder])
    # The bench's tests start the zonedb binary, which cargo builds only for the tests of its own crate.
    artifacts = build(*flags, *(["--test", "cluster"] if folder == "bench" else []))
    if not artifacts:
        return 1
    suites = [artifact for artifact in artifacts if artifact.is_test and artifact.folder.name == folder]
    suites = [it for it in suites if ": test" in subprocess.check_output([it.path, "--list", *names], text=True)]
    if not suites:
        sys.exit(f"No test of {crate} matches.")
    codes = [subprocess.call([suite.path, *names], cwd=suite.folder) for suite in suites]
    return int(any(codes))


def main() -> int:
    os.environ.setdefault("PROPTEST_RNG_SEED", PROPTEST_SEED)
    # The clients keep the tests' guests there.
    os.environ["XDG_DATA_HOME"] = str(TARGET / "data")
    match sys.argv[1:]:
        case []:
            return test_everything()
        case ["quick"]:
            return test_quickly()
        case ["-h" | "--help"]:
            print(__doc__)
            return 0
        case arguments:
            return test_crate(*arguments)


if __name__ == "__main__":
    sys.exit(main())
