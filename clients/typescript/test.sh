#!/usr/bin/env bash
# Tests the TypeScript client, the pages and the tutorial, and installs what that needs.
# Usage: test.sh [the zonedb binary]
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
ZONEDB_BINARY=$(realpath "${1:-$here/../../target/debug/zonedb}")
export ZONEDB_BINARY
cd "$here"

../../scripts/install-test-tools typescript
CHROMIUM=$(command -v "${CHROMIUM:-chromium}" || command -v chromium-browser || command -v google-chrome)
export CHROMIUM

[ node_modules/.package-lock.json -nt package-lock.json ] || npm ci --no-audit --no-fund --loglevel=error
PATH=$here/node_modules/.bin:$PATH
[ "$(node -p 'parseInt(process.versions.node)')" -ge 20 ] || npm install --no-save --loglevel=error node@20

prettier --ignore-path ../../.prettierignore --check --log-level warn src test ../react/{src,template,test} ../../games ../../crates/script/js ../../crates/testbed/js ../../crates/server/console
rm -rf dist
tsc
# A file may run a cluster and a browser, so a small machine runs one at a time.
node --test --test-concurrency=$((($(nproc) + 7) / 8)) --test-reporter=spec dist/test/*.test.js
