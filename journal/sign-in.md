# Sign-in with OpenID Connect

## Problem

Adjusters pasted static secrets, which someone copied between gateways, and nothing recorded who read a narrative.

## Where a session lives

| option | verdict |
|---|---|
| A cookie and a session store | Needs affinity or a shared store, and a defense against request forgery. Not built. |
| A sealed cookie | Needs a key that is copied between gateways. Not built. |
| The browser calls the provider itself | Needs a public client, CORS and a wider content security policy. Not built. |
| The tab keeps the state and the PKCE verifier, and any gateway redeems the code | Chosen. The ID token is then an ordinary bearer token. |

Anyone can ask a gateway to redeem a code with its client secret. The nonce is therefore a hash of the verifier, so a stolen code is useless even at a provider that ignores PKCE.

## Keys

`go-oidc` verifies tokens, but its `RemoteKeySet` is not used. It keeps a withdrawn key until some token fails, and downloads the keys for each such token while the caller waits.
A submission holds its position in the arrival order during authentication, so a stalled provider would have delayed static tokens. Keys are downloaded in the background instead.
A submission with an unknown key gives up its position before it waits, and so must be sent again.

## Payout limits of several groups

The highest limit of all groups was the first idea. A group that only reads has no limit, and would have lifted it. So would an unlimited group that only submits.

## What the real provider showed

Dex's current module needs Go 1.27, so the browser test uses Debian's LemonLDAP::NG. It refused a client secret with `+`, `/` and `=` in a Basic header, because it does not undo the form encoding
that RFC 6749 prescribes there. The gateway now sends the secret in the body if the provider lists that method.

## The access log

The process's log drops lines rather than block, and depends on the log level. The access log is a file of its own, and a narrative is withheld until its line is synced.
