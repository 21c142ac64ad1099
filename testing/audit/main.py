"""An independent check of zonedb's promises. See README.md.

Exits with 0 if every promise held, 1 if one was broken, and 2 if the audit could not be done or saw too little.
"""

import argparse
import asyncio
import shutil
import signal
import sys
import tempfile
import traceback
from functools import partial
from pathlib import Path

from check.record import World
from check.verdict import judge
from play.cluster import CannotRun, Cluster, LocalCluster
from play.run import Run
from play.schedule import SHORT, TRIALS

HERE = Path(__file__).resolve().parent
WORKLOAD = HERE / "bots.toml"
FEW_NODES = [(machine, "all") for machine in "abcd"]
# With five machines, one can be lost while another is drained. Two more can take the directory's majority away alone.
NODES = [(machine, "all") for machine in "aabcde"] + [(machine, "directory") for machine in "yz"]


def options():
    parser = argparse.ArgumentParser(prog="testing/audit/run", description=__doc__)
    add, addresses = parser.add_argument, lambda text: text.split(",")
    add("binaries", nargs="?", type=Path, default=HERE.parents[1] / "target/release", help="has zonedb and zonedb-bench")
    add("--short", action="store_true", help="ten faults and fewer players, and no wait is judged")
    add("--only", action="append", choices=TRIALS, metavar="TRIAL", help="only this trial. It may be given again")
    add("--seed", type=int, default=1, help="chooses the faults' order and what players do")
    add("--folder", type=Path, help="a new folder for the record, which is otherwise kept only after a failure")
    add("--check", type=Path, metavar="FOLDER", help="only check a record again")
    add("--faults", type=Path, metavar="FILE", help="the faults that came from outside, read after the play")
    add("--nodes", type=addresses, metavar="HOST:PORT,...", help="use these empty nodes, and leave faults to others")
    add("--gateways", type=addresses, metavar="URL,...", help="with --nodes: their gateways")
    add("--edges", type=addresses, default=[], metavar="URL,...", help="with --nodes: their edges, if they have any")
    add("--duration", type=int, default=120, metavar="SECONDS", help="with --nodes: how long to play")
    parsed = parser.parse_args()
    if bool(parsed.nodes) != bool(parsed.gateways):
        parser.error("--nodes and --gateways go together")
    return parsed


async def record(args, folder):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    if args.nodes:
        cluster = Cluster(args.binaries, folder, args.nodes, args.gateways, args.edges)
    else:
        cluster = LocalCluster(args.binaries, folder, FEW_NODES if args.short else NODES, not args.short)
    try:
        players, twins = (8, 2) if args.short else (16, 6)
        run = Run(cluster, World.of(WORKLOAD), WORKLOAD, args.seed, players, twins, timed=not args.short)
        if args.nodes:
            await run.play(partial(run.endure, args.duration))
        else:
            await run.play(partial(run.inflict, args.only or (SHORT if args.short else list(TRIALS))))
    finally:
        cluster.close()


def main():
    args = options()
    if args.folder:
        args.folder.mkdir(parents=True)
    kept = args.check or args.folder
    folder = kept or Path(tempfile.mkdtemp(prefix="zonedb-audit-"))
    try:
        if not args.check:
            asyncio.run(record(args, folder))
        code = judge(folder, args.faults)
    except CannotRun as trouble:
        print(f"The audit could not be done: {trouble}")
        code = 2
    except Exception:
        traceback.print_exc()
        code = 2
    if code == 0 and not kept:
        shutil.rmtree(folder)
    else:
        print(f"The record is in {folder}")
    return code


if __name__ == "__main__":
    sys.exit(main())
