# JIT compilation delayed preflight and each start of a relay

An upgraded relay set up the primary only after 18 to 31 s on Debian's PostgreSQL 15, and after 1 s on conda-forge's 18.

**Cause.** The queries that check replica identities and eligibility have high estimated costs, and Debian's build has LLVM. For 40 tables they took 8.3 s and 4.3 s.
Only the periodic sessions had `jit = off`. No test has a bound on the duration of preflight.

**Fix.** Every connection to the primary sets `jit = off`, with `SET`, so that replicas still follow the server's own value.
