# Real providers, balancers and stores

The front door had been tested only against tokens, keys and health checks that this project made. Mocks that behave as other products do showed these faults. No real provider was reached.

| Fault | Choice | Rejected |
|---|---|---|
| Cognito's and Clerk's tokens have no `aud` | Match the audience against `client_id` or `azp` if `aud` is absent. With only an issuer, take tokens that have no `aud` | Matching `azp` beside an `aud`, which would let any API that an app calls replay its token here. A flag to skip the check |
| Keys with padding or a leading zero were dropped or never verified, in silence | Read a JWK's numbers as numbers, and log each key that is of no use | `jsonwebtoken`'s own `Jwk`, which also refuses a key for an `alg` that it does not know |
| No `kid`, or a new key under the old one | Try every key that the name allows. A token that none has signed is refused for good only by a later fetch | Remembering that miss by its `kid`, which would refuse good tokens after a second rotation |
| Amazon's balancer sends a PROXY header with health checks, and HAProxy does not | `--metrics` skips a header if there is one | A second flag |
| SIGHUP killed an edge that had no certificate | Every server installs a handler first | Removing `ExecReload`, which other supervisors would not know |
| R2 takes one write a second to a name, so a backlog of one segment a second never shrank | In a backlog, `newest` is written for the last segment and each sixteenth. A moment counts only once `newest` covers it | Storing many segments as one upload, all of which a single failure would repeat |

## Review

A gateway was given a mock of Entra. With one tenant's document, or with `common` and that tenant's `--jwt-issuer`, another tenant's tokens were refused. An `azp` never overrode an `aud` or a `client_id`.

A subject of 2^51 or more is still hashed. Steam and Discord ids exceed any key, and their players already have the hashed ones. The wrong result was `--as` with a player's key, which acted as a new player. That is now refused.
