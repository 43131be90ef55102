# A seed used a connection beside its own ping

**Found by** Go's race detector, in a run of CI on a loaded machine.

**Symptom.** Eight tests of `internal/seed` failed with one data race. Without the detector, a seed or copy can fail with "conn busy".

**Cause.** The search for points with `NaN` coordinates queried a scan's connection without its mutex, and that connection is pinged every 4 s.

**Fix.** The query takes the mutex. Every other use of such a connection already held it.

**Cost.** None.

**Test.** `TestNaNPointSearchWaitsForAPing`.
