# sslnegotiation=direct failed with an obscure error

**Found by** an independent tester (a model). A connection string that works on a primary of PostgreSQL 17 or later gave "wrong version number" on a replica.

**Cause.** The gateway took the first bytes of the ClientHello for the length of a startup message, and answered in plain text.

**Fix.** With a certificate, it recognizes the handshake record and passes those bytes to TLS. As PostgreSQL does, it then requires ALPN.

**Test.** `TestDirectTLSNegotiation`.

**Cost.** None.
