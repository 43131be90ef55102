# The router kept the primary's former certificate authority

**Found by** the independent tests of 4bb018a: `router-ignores-rotated-authority-of-primary`.

**How it showed.** After the primary had got a certificate of a new authority, which `sslrootcert` listed, every routed write failed until the router restarted.

**Cause.** The router parsed `--primary`, and so read its files, only at its start.

**Fix.** Each login parses it. If that fails, as while a file is being replaced, the previous result applies.

**Test.** `TestLoginsOnThePrimary`.
