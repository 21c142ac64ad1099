#!/usr/bin/env bash
# Writes a small backup of a real cluster, for a change of the format: make.sh PATH/TO/zonedb NEW-FOLDER [EARLIER/zonedb]
# The world restarts halfway. If an earlier release is given, that runs the first half.
set -euo pipefail
zonedb=$(realpath "${3:-$1}") later=$(realpath "$1") backup=$(realpath "$2") driftmere=$(realpath "$(dirname "$0")/../../../../games/driftmere")
work=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -r "$work"' EXIT
cd "$work"
port=${PROBE_PORT:-27400}
export ZONEDB_JOIN=127.0.0.1:$port ZONEDB_URL=ws://127.0.0.1:$((port + 1)) ZONEDB_JWT_SECRET=the-key-of-the-golden-files-jwts

"$zonedb" node --listen "$ZONEDB_JOIN" --data data &
"$zonedb" found --zones 2x1 --zone-size 100 --replicas 1
cp "$driftmere/index.ts" .
"$zonedb" publish
"$zonedb" gateway --listen "${ZONEDB_URL#ws://}" &
"$zonedb" call --as 1 join '{"at": {"x": 10, "y": 10}}'
"$zonedb" call --as 2 join '{"at": {"x": 110, "y": 10}}'
"$zonedb" backup run --to "$backup" --interval 500ms --snapshot-every 2s &
sleep 1
"$zonedb" call --as 1 give '{"to": 2, "amount": 10}'
"$zonedb" call --as 1 say '{"payload": "", "ttl": 60}'
sleep 2
kill $(jobs -p)
wait
zonedb=$later
"$zonedb" node --listen "$ZONEDB_JOIN" --data data &
"$zonedb" gateway --listen "${ZONEDB_URL#ws://}" &
"$zonedb" backup run --to "$backup" --interval 500ms --snapshot-every 2s &
sleep 4
echo 'export const wave = call(player, {}, () => {});' >> index.ts
"$zonedb" publish
"$zonedb" call --as 1 give '{"to": 2, "amount": 20}'
"$zonedb" call --as 1 move '{"to": {"x": 150, "y": 10}}'
"$zonedb" call --as 2 say '{"payload": "", "ttl": 60}'
sleep 2
