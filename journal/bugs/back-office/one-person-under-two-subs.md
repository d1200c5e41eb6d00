# One person counted as two, by an access token

**Found by** [reading the code](../../checks/staff-sign-in-tested.md). Some providers give a person another `sub` in an access token than in the ID token. That person could file with one, and approve with the other.

A gateway cannot see that two such tokens belong together. So while `person_claim` is `sub`, a person's access token can neither file nor approve, and the refusal names the setting. A system's own token, whose `sub` is its client's id, works as before.

Putting the kind of token into the filer's mark was weighed. It would have kept staff from approving what a system has filed, which is the main use of access tokens. The provider's `subject_types_supported` is no guide, since it speaks only of ID tokens.

The test is "a person's access token is no second person", in `web/console/test/signin.test.ts`.
