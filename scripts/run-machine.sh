#!/usr/bin/env bash
# Does one machine's share of a run on separate machines. Every machine is given the same command but for INDEX,
# which is its place in the list of hosts, from 0. See testing/bench/README.md.
#
#   ZONEDB_BENCH_SECRET=... scripts/run-machine.sh HOSTS INDEX FOLDER WORKLOAD [OPTIONS of `zonedb-bench machine`]
#
# It returns when the whole run is over. FOLDER gets bench.log, the servers' logs and metrics, and at the very end
# exit-code. On the first machine with bots it also gets report.txt, report.json.gz and report.html, and that
# machine's exit code is the run's. ZONEDB_BIN names the folder with the two programs, if it is not target/release.
set -euo pipefail

usage="usage: $0 HOSTS INDEX FOLDER WORKLOAD [OPTIONS]"
hosts=${1:?$usage} index=${2:?$usage} folder=${3:?$usage} workload=${4:?$usage}
shift 4
programs=${ZONEDB_BIN:-$(dirname "$0")/../target/release}
log_limit_bytes=30000
packed_log_limit_bytes=1500000

name=$(sed 's/#.*//' "$hosts" | awk -v wanted="$index" 'NF && seen++ == wanted { print $1 }')
if [[ -z $name ]]; then
    echo "$hosts has no host number $index, so this machine has nothing to do" >&2
    exit 2
fi

mkdir -p "$folder"
rm -f "$folder"/{exit-code,report.json.gz,report.html}
"$programs/zonedb-bench" machine "$workload" --hosts "$hosts" --as "$name" --out "$folder" "$@" \
    >"$folder/report.txt" 2>>"$folder/bench.log" &
bench=$!
trap 'kill "$bench"' INT TERM HUP
code=0
wait "$bench" || code=$?

# What is left is small enough to collect from a hundred machines. A long log keeps its start and its end,
# beside a compressed copy.
for log in "$folder"/*.log; do
    if (($(stat -c %s "$log") > log_limit_bytes)); then
        head -c "$packed_log_limit_bytes" "$log" | gzip >"$log.gz"
        { head -c $((log_limit_bytes / 3)) "$log"; printf '\n[...]\n'; tail -c $((log_limit_bytes / 2)) "$log"; } >"$log.cut"
        mv "$log.cut" "$log"
    fi
done
find "$folder" -name '*.series' -exec gzip -f {} +
rm -f "$folder"/*.{pid,out,pem,marks}
[[ -s $folder/report.txt ]] || rm "$folder/report.txt"
[[ ! -e $folder/report.json ]] || gzip "$folder/report.json"
echo "$code" >"$folder/exit-code"
exit "$code"
