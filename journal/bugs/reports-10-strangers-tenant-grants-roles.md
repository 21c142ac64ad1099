# reports-10: Another tenant or organization makes its user a game master

**Status:** fixed

**Class:** security hole

## How it showed

It was known as k-tenant-roles. An independent tester of outside systems (a model) showed it with mocks of Entra's `common` and of Zitadel.

## Cause

Roles were read without regard to the issuer, or to the organization that had granted them.

## Fix

A tenant that gets in only through `{tenantid}` gives no roles, and its `zonedb_operator` claim is dropped. Zitadel's roles count only from the organizations in `jwt-roles-organization`.

## Cost

Game masters have no roles after the upgrade until their tenant or organization is named. The gateway logs which setting that takes.

## Test

`a_tenant_gives_roles_only_if_it_is_named_and_a_marked_key_signs_only_for_its_own` and `zitadels_roles_count_only_from_a_named_project_and_organization` in `crates/server`. The finder's script holds. The second test was seen to fail without the fix. The first was not run without the rule for tenants.
