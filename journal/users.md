# Users: in the store, with a way in that needs no store

**Problem.** Two shared tokens in a file named nobody, could not be revoked, and would not follow the base to a standby.

**Chosen.** Users and token digests are rows in the store, written through the base's own fenced transaction, and held in memory by
the service. A request therefore costs one SHA-256 and no read. That is sound because only the active base serves or writes.

| option | why not |
|---|---|
| signed tokens (JWT) | revoking one needs a list in the store anyway, and a role would be as old as the token |
| cookies for the console | another site could make a browser act for its user, so they need a second defence |
| copying the tokens of `api.json` into the store at the first start | a wiped or full store would shut everyone out. They are laid under the store's rows instead, and get a row only when revoked |
| refusing to remove the last administrator | needless, as the user `administrator` cannot be removed, and its token can be replaced in the file |
| the audit log in the store alone | a restored backup brings revoked tokens back, and would erase the record of their revocation too |

**Passwords** are checked with Argon2id at 64 MB and 0.2 s, one at a time, with at most eight waiting. Anyone who reaches the port can ask for
a check, and without that bound they could take all 40 of the API's threads, and 2.5 GB.

**The token is looked up after the body has arrived.** Before that, a request could be opened, held, and finished after its token had been revoked.

**Left.** There is no single sign-on and no second factor. A renewed certificate needs a restart.
