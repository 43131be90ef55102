# A client logged in with another role's password in a LATIN1 database

**Found by** an independent tester (a model). A client was `andré` with the password of `andr?`, and the real `andré` was refused.

**Cause.** The gateway replaced the bytes of the name that are not UTF-8, checked that role, and then logged in to the trusting store with the original bytes.
Its rules and groups had been converted to UTF-8, so a `reject` line with such a name could not have matched either.

**Fix.** The name, the rules and the groups stay bytes in the database's encoding, as in PostgreSQL. A regular expression takes each byte for a character.

**Test.** `TestLoginsThatThePrimaryRefuses`.

**Cost.** In a UTF-8 name, `.` in a rule's regular expression now matches one byte, as it does on the primary.
