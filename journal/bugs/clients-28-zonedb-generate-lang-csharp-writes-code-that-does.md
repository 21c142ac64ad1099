# clients-28: `zonedb generate --lang csharp` wrote code that did not compile

**Status:** fixed

## How it showed

Types called `Kind`, `Untyped`, `Create` or `ToValue`, and `--namespace My-Game`, each gave a file that `mcs` refused.

## Cause

Those names clashed with generated members, and the namespace was not checked. An enum `ReadGrade` beside a type `Grade`, and a struct `RunFields` beside a variant `run`, clashed too.

## Fix

A name gets an underscore if it would clash, so a plain enum called `Kind` keeps its name. A namespace is refused unless its parts are identifiers that hide none of the client's types.

## Test

`clients/csharp/test.sh` compiles the bindings of a game with all these names, and tries five bad namespaces.

## Cost

None.

## Review

An independent review saw the test fail with release 0.2's generator, for the namespaces and for the names. It then compiled structs and both kinds of enum under 37 names that could clash, such as `System`, `ZoneDb` and `ValueKind`, with no error.
