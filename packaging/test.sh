#!/usr/bin/env bash
# Makes a release of a binary that is already built, and installs its Debian package into a temporary root.
# Usage: test.sh [the zonedb binary]
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
binary=$(realpath "${1:-$here/../target/debug/zonedb}")
PATH=$PATH:/usr/sbin:/sbin

if ! command -v dpkg >/dev/null; then
  echo "The test of the Debian package needs Debian or Ubuntu." >&2
  exit 1
fi
"$here/../scripts/install-test-tools" packaging

work=$(mktemp -d)
root=$work/root dev=
stop_dev() { [ -z "$dev" ] || { kill "$dev" && wait "$dev"; }; }
trap 'stop_dev || true; rm -rf "$work"' EXIT
fail() { echo "FAILED: $*" >&2 && exit 1; }
check_links() {
  for page in clients/{typescript,react,csharp}/README.md clients/reconnecting.md checker/frames.md zonedb.d.ts; do
    grep -rqP "\]\([^)]*$page[#)]" "$1/docs" || fail "the manual in $1 has lost its link to $page"
  done
  while IFS=: read -r document link; do
    [ -e "$(dirname "$document")/${link#](}" ] || fail "$document links to ${link#](}, which is not there"
  done < <(grep -rPo --include='*.md' '\]\([^):#\s]+(?=[#)])' "$1")
}

"$here/release" --binary "$binary" --out "$work/out"
cd "$work/out"
sha256sum --check --quiet SHA256SUMS
for package in *.tgz; do
  tar -tzf "$package" package/README.md >/dev/null || fail "$package has no README"
  tar -tzf "$package" package/LICENSE >/dev/null || fail "$package has no licence"
done
tar -xzf zonedb-*-linux.tar.gz -C "$work"
check_links "$work"/zonedb-*-linux
readelf --sections "$work"/zonedb-*-linux/zonedb >"$work/sections"
! grep -q '\.symtab\|\.debug_info' "$work/sections" || fail "the binary is not stripped"

echo "Checking the files for Kubernetes."
"$here/../testing/lint/install"
tools=$here/../testing/lint/.venv/bin
"$tools/hadolint" "$work"/zonedb-*-linux/kubernetes/Containerfile
"$tools/python" "$here/tests/pods.py" "$work"/zonedb-*-linux

echo "Installing the Debian package."
# The root has this machine's list of packages, so that dpkg checks the dependencies, and none of their files.
mkdir -p "$root"/var/lib/dpkg/{info,updates} "$root/etc"
cp /var/lib/dpkg/status "$root/var/lib/dpkg"
cp /var/lib/dpkg/info/format "$root/var/lib/dpkg/info"
dpkg_in_root() {
  fakeroot dpkg --root="$root" --log=/dev/null --force-script-chrootless --no-triggers "$@" >"$work/dpkg.log" 2>&1 ||
    { tail "$work/dpkg.log" && fail "dpkg $*"; }
}
dpkg_in_root --install zonedb_*.deb
cmp "$root/usr/bin/zonedb" "$work"/zonedb-*-linux/zonedb
check_links "$root/usr/share/doc/zonedb"

echo "Checking its units."
units=$root/usr/lib/systemd/system
services=$(cd "$units" && ls zonedb-*.service)
# A unit is valid only beside the targets that it depends on, and the programs that it runs.
cp "$(dirname "$(find /usr/lib/systemd/system /lib/systemd/system -name sysinit.target -print -quit)")"/*.target "$units"
touch "$root"/usr/bin/{kill,timeout} && chmod +x "$root"/usr/bin/{kill,timeout}
mkdir -p "$root/etc/zonedb" && touch "$root"/etc/zonedb/{zonedb,edge}.toml
for service in $services; do
  # It reports a misspelt key and still succeeds, so it must also be silent.
  said=$(systemd-analyze verify --man=no --root="$root" "${service/@/@7500}" 2>&1) && [ -z "$said" ] || fail "$service: $said"
  [ "$service" != zonedb-clock.service ] || continue
  grep -qx StartLimitIntervalSec=0 "$units/$service" || fail "systemd would give up restarting $service"
  [[ $service != zonedb-node* ]] || grep -qx TimeoutStopSec=infinity "$units/$service" ||
    fail "systemd would kill a node that is saving its files"
  grep -q "^$(sed -n 's/^User=//p' "$units/$service"):" "$root/etc/passwd" || fail "the user of $service was not created"
  command=$(sed -z 's/\\\n//g' "$units/$service" | sed -n "s/^ExecStart=//p")
  command=$(sed "s|\${ADDRESS}|127.0.0.1|g; s|\${BACKUP_TO}|$work/backup|; s|%i|7500|g; s| /etc/| $root/etc/|g" <<<"$command")
  "$root"/usr/bin/$command --help >/dev/null || fail "zonedb does not take the flags of $service"
done
"$here/test-clock.sh" "$units"

echo "Running \`zonedb dev\` from it."
zonedb=$root/usr/bin/zonedb
"$zonedb" init "$work/game" >/dev/null
cd "$work/game"
"$zonedb" dev >"$work/dev.log" 2>&1 &
dev=$!
for _ in $(seq 1200); do
  grep -q Ctrl-C "$work/dev.log" || ! kill -0 $dev 2>/dev/null && break
  sleep 0.1
done
grep -q Ctrl-C "$work/dev.log" || fail "zonedb dev did not start: $(cat "$work/dev.log")"
answer=$("$zonedb" call flash) && [[ $answer == *committed* ]] || fail "a call was answered: $answer"
stop_dev
dev=

dpkg_in_root --purge zonedb
[ ! -e "$zonedb" ] || fail "a purge left the binary"
echo "The packages passed."
