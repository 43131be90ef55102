# PGREQUIREAUTH kept a replica from reaching its store

**Found by** an independent tester (a model). With `PGREQUIREAUTH=scram-sha-256` in its environment, a replica never served.

**Cause.** The driver applied the variable to the store's socket, which has no authentication.

**Fix.** Connections to the store ignore it, and `PGCHANNELBINDING`.

**Test.** `TestTrustedDSNIgnoresAuthenticationVariables`.

**Cost.** None.
