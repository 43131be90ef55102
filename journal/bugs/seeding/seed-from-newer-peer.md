# A seed from a peer of a newer version lost views

Found by an independent tester (a model).

**Symptom.** A view with `XMLSERIALIZE` raised a syntax error on a version 15 replica that had seeded from a version 18 peer.

**Cause.** The peer deparses the definitions, with the syntax of its own version.

**Fix.** A seed skips peers of a newer major version.

**Test.** `TestPeerOfNewerVersionIsRejected` covers only the comparison, because the suite has one installation of PostgreSQL. The tester's script covers the whole path.

**Cost.** Such a replica seeds from another peer or from the primary.
