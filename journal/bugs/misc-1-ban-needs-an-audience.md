# misc-1: The runbook's ban is refused if the gateways have an audience

**Status:** fixed

## How it showed

An independent tester (a model) ran `zonedb call ban --as ops` with the config file of a gateway that had `jwt-audience`.

## Cause

`--as` signed only a subject and `roles`.

## Fix

`call` and `subscribe` take `--jwt-audience`, `--jwt-issuer` and `--jwt-roles-claim`. They also find those and `jwt-secret` in a config file's `[gateway]` table, where the guide puts them.

## Test

`the_command_line_signs_the_jwt_that_the_gateways_config_asks_for` in `crates/zonedb/tests/cluster/identities.rs`.

## Cost

None.
