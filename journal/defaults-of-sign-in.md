# Guests beside a provider, and claims of roles

## Guests

A gateway with a provider still took guests unless it was told not to. A banned player could sign out and play on, and a page whose sign-in had not finished became a guest. A warning would have satisfied the script that showed this, and changed nothing for players.

| What turns guests off | Against |
|---|---|
| Any key for JWTs | `--jwt-secret` is also how operators, bots and `zonedb dev` act as players, so nearly every world with guests has one |
| Only `--jwt-key-set` | It misses a provider's public key in a file, and Supabase's shared secret |
| **A key set, a public key, an audience or an issuer** | Chosen. A studio's own sign-in with only a shared secret must still say `--guests off`, and a public gateway does not start until it has said ([reports-11](bugs/reports-11-banned-player-returns-as-a-guest.md)) |

A public key can also come and go with the secrets file. Following it would let guests in when the last key is removed, so such a change is refused until `--guests` is given.

## Roles

Any shape but a string or a list gave no roles, in silence. Zitadel's documents show a map from each role to its granting organizations, in some places inside a list. A path was split at every dot, so it could not pass through a Keycloak client such as `com.example.game`, or through one of Auth0's namespaces.

A path now tries the longest name at each level, so it needs no escapes. The notations of other products are refused at the start, since they would never match.
A map counts only if each value is a map of strings. That tells it from `realm_access` or `resource_access` named without the rest of the path, whose keys would otherwise become roles.

An absent claim cannot be an error, because providers leave it out for users without roles. So a misspelt name still gives no roles.
An odd claim that is called `roles` is an error only if the operator has named it. Otherwise an upgrade would lock out all players of a game that uses no roles.
