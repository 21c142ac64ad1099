#!/usr/bin/env bash
# Loads Driftmere's 2,000 zones with props, backs them up, deletes the cluster, and times a restore onto new nodes.
# Usage: time-restore.sh [ROWS] [REPLICAS] [NODES]. It needs a release build, and about 10 GB of memory for the defaults.
set -euo pipefail
rows=${1:-20000000} replicas=${2:-3} nodes=${3:-6}
root=$(realpath "$(dirname "$0")/..")
bin=$(realpath "${CARGO_TARGET_DIR:-$root/target}/release")
work=$(mktemp -d)
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -r "$work"' EXIT
cd "$work"

# Starts this many nodes on ports from this one, and points later commands at them.
start_nodes() {
    ZONEDB_JOIN=$(seq -s, -f '127.0.0.1:%g' "$2" $(($2 + $1 - 1)))
    export ZONEDB_JOIN
    for address in ${ZONEDB_JOIN//,/ }; do
        "$bin/zonedb" node --listen "$address" --machine "$address" --data "data/$address" >>nodes.log 2>&1 &
    done
}

# The old cluster has one replica, since a backup is the same with any number.
start_nodes 4 27500
"$bin/zonedb" found --zones 50x40 --replicas 1 --retention 5
"$bin/zonedb" publish "$root/games/driftmere"
python3 - "$rows" <<'PYTHON' | "$bin/zonedb" load -
import base64, random, sys
for _ in range(int(sys.argv[1])):
    x, y, payload = random.random() * 25599, random.random() * 20479, base64.b64encode(random.randbytes(32)).decode()
    print(f'{{"table":"prop","row":{{"at":{{"x":{x:.3f},"y":{y:.3f}}},"payload":"{payload}"}}}}')
PYTHON

SECONDS=0
"$bin/zonedb" backup run --to backup 2>backup.log &
until "$bin/zonedb" status | grep -q "can restore 2"; do sleep 0.5; done
echo "The first moment was backed up after $SECONDS s, in $(du -sm backup | cut -f1) MiB."
kill -KILL $(jobs -p)
wait 2>/dev/null || true
rm -r data

start_nodes "$nodes" 27600
time "$bin/zonedb" restore --from backup --replicas "$replicas"
