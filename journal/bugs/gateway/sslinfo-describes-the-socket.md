# A policy on ssl_is_used() hid all rows

**Found by** the independent tests of 4bb018a (`policy-with-ssl-is-used-hides-all-rows.sh`).

**Symptom.** For a client with TLS, `ssl_is_used()` was false, so a policy returned no rows and no error. `ssl_version`, `ssl_cipher`, `pg_stat_ssl.bits` and `pg_stat_get_backend_client_addr` were NULL.

**Cause.** The backend has a Unix socket. Only some of the functions that read its connection had been replaced.

**Fix.** They answer from the client's file. sslinfo's three functions get an SQL body and keep `prosrc` and `probin`, so their digests still equal the primary's.
A cipher of TLS 1.2 gets OpenSSL's name. Denying the functions would have refused ordinary use. The certificate functions stay: a replica requests no client certificate.

**Not done.** Denying every library that imports `MyProcPort` would cover other extensions, but also dblink and postgres_fdw, which read it for another purpose.

**Tests.** `TestConnectionFunctionsDescribeTheClient` and `TestCipherHasTheNameAndSizeThatOpenSSLReports`.
