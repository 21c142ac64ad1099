# Whose a key is, and who may sign for it

## The problem

A token of the gateway's own key had no issuer, so its player's key had no claim, and the first provider's user with that `sub` took it ([sockets-8](bugs/sockets-8-provider-takes-an-own-keys-player.md)). Loaded rows were open in the same way ([leads-8](bugs/leads-8-load-drops-claims.md)). Stored worlds have such players, and many will not sign in again before a provider is added.

## Options

None of the rejected ones was built or measured.

| Option | Against |
|---|---|
| Every token of an own key claims its key | It does nothing for players who have not come back since the upgrade. Each first sign-in of a bot would cost three transactions, and need a zone |
| Such a token claims for its `iss` | A login server and a backend with one key and two names would lock each other's players out, for good |
| The first such token makes the world wait for a word on issuers | A shop's backend beside a provider would shut out every newcomer. It also misses an upgrade that adds the provider at once |
| Look for rows only while a gateway has several issuers | Another gateway may have the other issuer |
| **A key with a player's row and no claim goes to no provider's user until the operator says whose it is** | Chosen. The evidence is in the world itself, whichever release wrote it. A world with one provider and loaded players needs one command |

## What failed

The first version counted every table's rows. An existing test showed that this brought back [stores-7](bugs/stores-7-original-issuer-was-a-guess.md): scenery kept out the newcomer with its number. Only tables on which a call or hook runs by the caller's key count now.
Rows do not show a player who has none under its own key ([stores-8](bugs/stores-8-original-issuer-misses-players.md)), which is why own keys claim too. Such a player is still open if it was loaded, has not signed in since the upgrade, or signs in by a secret beside guests.

The first version also gave tokens without `iss` from a bare key set that set's URL as their issuer. That locked out the players of a studio that serves its own keys, so they count as the own keys'.

## The design

- An account has a `Title`, which says which unclaimed keys it may have. A provider's claims with `ClaimUnused`, which guests already used. No record is new, so it works before `finalize`. A writer of 0.5 looks for rows under the wrong key, and so grants the claim as it always did.
- `sole-issuer` sets one entry in each zone's registry. A new state in the map would have needed version 4, and a backup's cut has the entry exactly when it has the later claims.
- The own keys' tokens claim for one issuer without a name: a public key's always, and a secret's unless it stands beside guests with no provider. `jwt-own-issuer` names that issuer later, and its accounts then inherit those claims. An alias could not, since the named issuer may already have claims of its own.
- Such a claim has one heir, in an entry of its own ([latch-1](bugs/latch-1-second-issuer-takes-an-inherited-key.md)). Replacing the claim would have needed a new record to be one step, broken the rule that a claim never changes, and locked out the gateways that do not have the name yet.
- A secret beside guests and no provider claims nothing, so benchmarks and bots pay nothing. Its players are protected by their rows. Such a gateway can still sign for another gateway's players, as its holder always can with `zonedb_operator`.
- A provider without a list of its own is believed for the issuer at whose address its document is. The same host is enough unless another signer has that issuer, since Entra names a tenant by its id and serves it under its domain. Loopback counts as every host, since only the operator's own relay can be there.
