# The chaos tests failed on two cores

**Found by** a developer (a model), who ran each package's tests on two CPUs.

**Symptom.** Replicas stayed stale for about four minutes, which violates P3. No read was wrong.

**Cause.** Two runs shared the CPUs, each with a load of a fixed rate and four nodes under the race detector. The replicas could not keep up.

**Wrong guess.** The first failures were blamed on other work on those CPUs. They recurred without it.

**Fix.** Below eight CPUs, a run has the package to itself. Its load, faults, seed and bounds are unchanged.

**Test.** Each of the five runs then passed alone on two CPUs, in 48 to 119 s.

**Cost.** On such a machine the runs take about seven minutes in sequence.
