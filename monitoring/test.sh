#!/usr/bin/env bash
# Checks the alert rules and the dashboard's queries with promtool, which it installs if need be.
# The cluster test `monitoring` checks that the servers export every metric that they name.
set -euo pipefail
cd "$(dirname "$0")"

../scripts/install-test-tools monitoring

promtool check config prometheus.yml
promtool test rules alerts.test.yml

for alert in $(sed -n 's/.*- alert: //p' alerts.yml); do
    grep -q -- "- alertname: $alert$" alerts.test.yml || { echo "No test makes $alert fire." >&2; exit 1; }
done

# promtool parses queries only in rules, so each of the dashboard's becomes one.
rules=$(mktemp)
trap 'rm "$rules"' EXIT
python3 - >"$rules" <<'EOF'
import json

with open("dashboard.json") as file:
    targets = [target for panel in json.load(file)["panels"] for target in panel.get("targets", [])]
queries = [target["expr"].replace("$__rate_interval", "1m") for target in targets]
rules = [{"record": f"query_{number}", "expr": query} for number, query in enumerate(queries)]
print(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
EOF
promtool check rules "$rules"
