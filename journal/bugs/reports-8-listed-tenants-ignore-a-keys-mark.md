# reports-8: Listing Entra's tenants lets a key for consumers sign for them

**Status:** fixed

**Class:** security hole

## How it showed

An independent tester of outside systems (a model) signed a listed tenant's token with a key that the mock's key set marked for another issuer. It was accepted with its role.

## Cause

The key's mark and the document's issuer shared one field, which the operator's list overrode.

## Fix

The mark is kept apart and always enforced. A token of Entra's version 1 fits a mark of the same tenant.

## Cost

None.

## Test

`a_tenant_gives_roles_only_if_it_is_named_and_a_marked_key_signs_only_for_its_own` in `sign_in/issuer_tests.rs`. The finder's script holds. The test was seen to fail without the fix.
