#!/usr/bin/env bash
# Makes the Debian package from the folder that the tarball is made of.
# Usage: pack-deb.sh FOLDER VERSION OUT
set -euo pipefail
from=$(realpath "$1") version=$2 out=$(realpath "$3")
here=$(cd "$(dirname "$0")" && pwd)
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
root=$stage/debian/zonedb
doc=$root/usr/share/doc/zonedb

install -D "$from/zonedb" "$root/usr/bin/zonedb"
install -D -m 644 -t "$root/usr/lib/systemd/system" "$from"/systemd/*.service
install -D -m 644 "$from/systemd/zonedb.sysusers" "$root/usr/lib/sysusers.d/zonedb.conf"
install -D -m 644 "$from/LICENSE" "$doc/copyright"
cp -r "$from"/{README.md,docs,clients,crates,testing} "$doc"
node "$here/unlink-absent.mjs" "$doc"
gzip -9n <"$from/CHANGELOG.md" >"$doc/changelog.gz"
install -d "$root/etc/zonedb"
(cd "$root" && find usr -type f -print0 | sort -z | xargs -0 md5sum) >"$stage/md5sums"
install -D -t "$root/DEBIAN" "$here"/debian/{postinst,prerm,postrm}
install -m 644 "$stage/md5sums" "$root/DEBIAN"

# This tool finds the libraries that the binary needs. It works only in what looks like a source package.
touch "$stage/debian/control"
libraries=$(cd "$stage" && dpkg-shlibdeps -O "$root/usr/bin/zonedb" 2>"$stage/log" || cat "$stage/log" >&2)
: "${libraries:?dpkg-shlibdeps failed}"

cat >"$root/DEBIAN/control" <<CONTROL
Package: zonedb
Version: $version
Architecture: $(dpkg --print-architecture)
Maintainer: ${DEBFULLNAME:-The zonedb authors} <${DEBEMAIL:-zonedb@localhost}>
Installed-Size: $(du -sk "$root/usr" | cut -f1)
Depends: ${libraries#shlibs:Depends=}, systemd | systemd-standalone-sysusers | systemd-sysusers
Section: database
Priority: optional
Description: sharded reactive database for online worlds
 One binary with the node, the gateway, the edge and the tools of developers
 and operators, and systemd units for the servers. No unit is enabled.
CONTROL
dpkg-deb --root-owner-group -Zgzip --build "$root" "$out" >/dev/null
