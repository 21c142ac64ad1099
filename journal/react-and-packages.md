# React hooks, and the packages of a release

## The hooks

The client changes one `Map` of rows in place, which suits a game loop. React notices only new identities, so the obvious hook rendered once and never again.

| Option | Why not |
|---|---|
| Make the client's results immutable | Every game would copy a table for each frame, also those that draw on a canvas |
| Return the live `Map`, and force a render with a counter | `memo` and `useMemo` would never see a change, and a concurrent render could read two frontiers |
| **Copy a table into an array after a frame that changed it** | Chosen. Only React's users pay, and unchanged tables and rows keep their identity |

The copy is made in a microtask. The client reports a whole frame synchronously, so all results have been copied at one frontier before React renders any. The browser test renders two queries
that one transaction changes, and fails if they ever disagree.

Components share a subscription, and it outlives the last of them by 100 ms. A guest may hold 32 subscriptions and make 10 a second, and StrictMode mounts every component twice.
That wait was at first unconditional, so a page that changed the arguments of 20 queries held 40 subscriptions for a moment, and those over the limit failed for good. A new subscription now starts in a microtask,
when React has run all of a render's effects, and the unused ones end first. A query that is refused for a limit, or for a busy or absent server, is made again after a wait that doubles.

The hooks take the client as an argument instead of reading a context. TypeScript then infers every name and row from it, with no generated code for React.

## A template without a registry

Nothing is published, so a template that named `zonedb-client@0.2.0` would fail to install, or would install a stranger's package of that name. The binary already carries the client's sources.
It now writes them and the hooks into `.zonedb` as two small packages, which the template installs by path. Installing the packed packages replaces those, and the tests build the template both ways.

## The packages

`packaging/release` uses `dpkg-deb` and `dpkg-shlibdeps` directly. The tarball and the Debian package are made from one folder, so they cannot differ.
Stripping takes the release binary from 187 MB to 26 MB, and each of the two packages is 12 MB.

The package enables and restarts nothing. A cluster must be configured first, and its upgrade has an order that a package manager does not know.

The test installs into a temporary root that has the host's list of packages. So dpkg checks the real dependencies and runs the real `postinst`, and the host gains no files or users.

## Not covered

- No test runs the units under systemd. They are verified, and each one's flags are given to the real binary.
- The test packages the debug binary. The release binary is linked against the builder's C library, and has no symbols, so a backtrace has no names. A panic's message still has its file and line.
- The hooks are tested with React 19 only, and not with rendering on a server or Suspense.
