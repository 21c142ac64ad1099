#!/usr/bin/env bash
# Tests the C# client under Mono, and installs Mono if it is missing.
# Usage: test.sh [the zonedb binary]
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
zonedb=$(realpath "${1:-$here/../../target/debug/zonedb}")
cd "$here"

../../scripts/install-test-tools csharp

out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT
compile() { mcs -langversion:7.2 -warnaserror -optimize -debug "$@"; }

# Unity ignores any file of an installed package that has no .meta file beside it.
for path in $(find . -mindepth 1 -name '*~' -prune -o ! -name '*.meta' ! -name '.*' -print); do
  [ -f "$path.meta" ] || { echo "$path needs a .meta file, with a new guid." >&2; exit 1; }
done

compile -target:library -out:"$out/ZoneDb.dll" -recurse:'Runtime/*.cs'

# What only Unity compiles is checked against the declarations of the three methods that it calls.
compile -target:library -define:UNITY_5_3_OR_NEWER -out:"$out/Unity.dll" -recurse:'Runtime/*.cs' Tests~/Unity/PlayerPrefs.cs

# The sample's bindings must be current. Its MonoBehaviour needs Unity, but all that uses the client compiles here.
"$zonedb" generate ../../games/fireflies --lang csharp --namespace Fireflies --out "$out/Fireflies.cs" >/dev/null
diff Samples~/Fireflies/Bindings.cs "$out/Fireflies.cs"
compile -target:library -out:"$out/Sample.dll" -r:"$out/ZoneDb.dll" Samples~/Fireflies/{Bindings,Meadow}.cs

for name in My-Game My.class My.Client 3d ''; do
  ! "$zonedb" generate Tests~/game.ts --lang csharp --namespace "$name" --out "$out/Bad.cs" 2>/dev/null || { echo "\"$name\" was taken for a namespace." >&2; exit 1; }
done

"$zonedb" generate Tests~/game.ts --lang csharp --out "$out/Bindings.cs" >/dev/null
compile -out:"$out/ZoneDb.Tests.exe" -r:"$out/ZoneDb.dll" -r:System.Web.Extensions Tests~/*.cs "$out/Bindings.cs"
XDG_DATA_HOME=$out/data mono --debug "$out/ZoneDb.Tests.exe" "$(realpath ../..)" "$zonedb"
