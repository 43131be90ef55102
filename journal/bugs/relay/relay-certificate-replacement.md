# A relay refused connections while its certificate was replaced

**Found by** an independent tester (a model). With an invalid certificate file, a running relay refused every new connection.

**Cause.** It read both files at each connection, and failed with them.

**Fix.** It keeps the last valid pair, as a replica does.

**Test.** `TestInvalidCertificateKeepsTheLastOne`.

**Cost.** None.
