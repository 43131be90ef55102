# The router ignored `channel_binding` and `require_auth`

**Found by** a later test: `router-ignores-channel-binding-and-require-auth`.

**How it showed.** With `channel_binding=require` in `--primary`, the router wrote without TLS to a server that psql refuses.

**Cause.** It kept only the TLS configuration of the DSN, and has its own SCRAM client, because it knows the keys and not the password.

**Fix.** That client binds to the server's certificate if the DSN requires it, and refuses the methods that `require_auth` excludes before it sends a proof.

**Test.** `TestRequiredAuthenticationOnPrimary`.
