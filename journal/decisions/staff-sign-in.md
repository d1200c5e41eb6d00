# Staff sign-in, and alerts for an operator

A bank does not hand its clerks secrets from a file: it has an identity provider, and its auditors ask which person did what.
The ledger tells only keys apart, so one person with two tokens could file a write and approve it.

## Checking tokens

go-oidc verifies a token, and x/oauth2 redeems the code. The caller then becomes a named token with the rights of their groups, so limits, signers and the log needed no second form.

| choice | why |
|---|---|
| The gateway redeems the code, and the browser keeps the attempt. | A flow in the browser alone needs a run-time library, CORS at the provider and a wider content policy, and can have no client secret. A session at the gateway needs a cookie and state that two gateways share. |
| The console shows its ID token. | Many providers' access tokens are opaque. Systems use access tokens, with an audience of their own. |
| We fetch the keys, and give them to the library's `StaticKeySet`. | Its `RemoteKeySet` trusts a withdrawn key until it meets an unknown one, asks the provider for each bad token, and hides an outage in an error's text. An outage must be 503, since 401 signs a clerk out. |
| No refresh tokens. | The page would hold a long-lived secret. A new sign-in is one press while the provider's session lasts. |
| A stored write is encrypted under a secret that the gateway derives for the person. | The token is new at each sign-in, so a write whose answer was lost would not open again. |

## Two people

| option | verdict |
|---|---|
| Give each person only one key, by the order of the groups. | It needs no state, but a clerk who moves to the checkers can approve what they filed the day before. |
| Look in the log of writes, or in memory. | A second gateway has neither. |
| A key for each person. | A member has few keys, and each change takes the governance key. |
| Put the mark in the filing, and have the nodes compare. | It is atomic and needs no right to write records. But it changes the entry, the row and both verifiers, and works only under version 6. The nodes would still take the gateway's word for who is there. Not built. |
| Save a mark in a record before the filing. | Chosen. It costs a person's filing two reads and a write, and an approval two reads. Other writes cost nothing more. |

The mark comes first, so a crash between the two writes leaves a mark with no filing, which only keeps that person from approving. An approval reads the instruction before the marks, and may not name a later version, so it cannot overtake its own sender's renewal.
Records share one space of keys, so a key made of the instruction's id alone would let a rival take it first. The keys first came from the salt secret, and [a gateway with another secret then found no marks](../bugs/back-office/filer-approves-own-write.md).
Now a mark is found by its write's reference, which belongs to the member, and its record has a random key.

## Alerts

The gateway reports the margin and the awaited votes, since it has the SDK's count of voters that could sign, and acts for one member. Among nodes only the leader knows the first. A member that runs no gateway gets neither alert.
A scrape waits 4 s at most for the nodes. If it cannot read the proposals it keeps the last ones, so that an outage does not clear the alert.
"One more may fail" is the best that three voters ever have, so that alert needs a higher margin within the last week.
The nodes' own certificates never expire, so only the gateway's has an alert.
