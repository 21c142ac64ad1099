#!/usr/bin/env bash
# Packs the TypeScript client, the React hooks and the Unity package. It publishes nothing.
# Usage: pack-npm.sh FOLDER
set -euo pipefail
out=$(realpath "$1")
cd "$(dirname "$0")/.."
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

# The hooks are compiled against the client's types, so the client comes first.
for name in typescript react; do
  (
    cd "clients/$name"
    [ node_modules/.package-lock.json -nt package-lock.json ] || npm ci --no-audit --no-fund --loglevel=error
    npm run --silent build
  )
  mkdir "$stage/$name"
  cp -r LICENSE clients/$name/{package.json,README.md,dist} "$stage/$name"
done
cp -r clients/csharp "$stage/csharp"
rm -r "$stage"/csharp/{Tests~,test.sh,test.sh.meta}
cp LICENSE "$stage/csharp"
# Unity wants a .meta file, with a guid that never changes, beside each file of a package.
sed 's/^guid: .*/guid: 51fcae5f4f1b40c4bdfd9ff11ece880b/' clients/csharp/README.md.meta >"$stage/csharp/LICENSE.meta"

for package in "$stage"/*; do
  (cd "$package" && npm pack --ignore-scripts --silent --pack-destination "$out" >/dev/null)
done
