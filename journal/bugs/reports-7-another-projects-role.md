# reports-7: A role of any other Zitadel project counts in the game

**Status:** fixed

**Class:** security hole

## How it showed

An independent tester of outside systems (a model) used the guide's settings with a mock. A user whose only role was in another project ran a call that requires `gm`.

## Cause

The guide named the claim that has the roles of whichever project asks for the token, and any project may ask for the game's audience.

## Fix

That claim's map gives no roles, and the gateway logs which settings to give. The guide names the claim with a project's id. The gateway still starts, so that players get in meanwhile. Any user of the instance can still get a token for the game's audience, and play as itself without roles.

## Cost

Game masters have no roles after the upgrade until the claim is changed.

## Test

`zitadels_roles_count_only_from_a_named_project_and_organization` in `sign_in/roles.rs`. The finder's script cannot run, since its own game master now needs `--jwt-roles-organization`. A copy that adds that flag, for both organizations, holds. The test was seen to fail without the check of organizations, on which this one rests.
