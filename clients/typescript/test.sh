#!/usr/bin/env bash
# Tests the TypeScript client, the pages and the tutorial, and installs what that needs.
# Usage: test.sh [the zonedb binary]
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
ZONEDB_BINARY=$(realpath "${1:-$here/../../target/debug/zonedb}")
export ZONEDB_BINARY
cd "$here"

install() {
  if ! command -v apt-get >/dev/null; then
    echo "These tests need $*. Install that, and run them again." >&2
    exit 1
  fi
  local sudo=
  [ "$(id -u)" = 0 ] || sudo=sudo
  $sudo apt-get update -qq
  $sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y "$@" >/dev/null
}

find_chromium() {
  command -v "${CHROMIUM:-chromium}" || command -v chromium-browser || command -v google-chrome
}

command -v npm >/dev/null || install nodejs npm
find_chromium >/dev/null || install chromium
CHROMIUM=$(find_chromium)
export CHROMIUM

[ node_modules/.package-lock.json -nt package-lock.json ] || npm ci --no-audit --no-fund --loglevel=error
PATH=$here/node_modules/.bin:$PATH
[ "$(node -p 'parseInt(process.versions.node)')" -ge 20 ] || npm install --no-save --loglevel=error node@20

prettier --ignore-path ../../.prettierignore --check --log-level warn src test ../react/{src,template,test} ../../games ../../crates/script/js ../../crates/testbed/js ../../crates/server/console
rm -rf dist
tsc
# One cluster and one browser at a time, which two cores can bear.
for file in dist/test/*.test.js; do node --test-reporter=spec "$file"; done
