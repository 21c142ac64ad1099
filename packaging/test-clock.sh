#!/usr/bin/env bash
# Checks a node's wait for a synchronized clock, with a stand-in for timedatectl and a limit of 3 s.
# Usage: test-clock.sh [the folder of the units]
set -euo pipefail
units=${1:-$(dirname "$0")/systemd}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
fail() { echo "FAILED: $*" >&2 && exit 1; }

node=$units/zonedb-node@.service
grep -q '^Wants=.*time-sync.target.*zonedb-clock.service' "$node" || fail "a node does not pull in the time"
grep -q '^After=.*zonedb-clock.service' "$node" || fail "a node does not wait for the clock"
! grep -q '^After=.*time-sync.target' "$node" "$units/zonedb-clock.service" || fail "a node could wait for ever"
wait_for_clock=$(sed -n 's/^ExecStart=-timeout 60 /timeout 3 /p' "$units/zonedb-clock.service")
[ -n "$wait_for_clock" ] || fail "the wait has no limit, or its end counts as a failure"

# Takes the stand-in's script, and prints the wait's exit status. That of a wait which has reached its limit is 124.
status_with() {
  printf '#!/bin/sh\n%s\n' "$1" >"$work/timedatectl" && chmod +x "$work/timedatectl"
  PATH=$work:$PATH sh -c "$wait_for_clock" && echo 0 || echo $?
}
[ "$(status_with 'echo NTP=yes; echo NTPSynchronized=no')" = 124 ] || fail "an unsynchronized clock is not waited for"
[ "$(status_with 'echo NTP=yes; echo NTPSynchronized=yes')" = 0 ] || fail "a synchronized clock is waited for"
[ "$(status_with 'echo NTP=no; echo NTPSynchronized=no')" = 0 ] || fail "a host without a time service waits"
[ "$(status_with 'exit 1')" = 0 ] || fail "a host whose timedatectl fails waits"
