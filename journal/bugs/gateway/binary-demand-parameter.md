# A binary parameter of set_config was refused

**Found by** an independent tester (a model). `set_config('slipstream.max_staleness', %s::text, true)` gave `22023` for an integer from psycopg 3.

**Cause.** The gateway validated the parameter's bytes as text, whatever its type.

**Fix.** A parameter of another type is an unknown value, which the gateway reads back from the store.

**Test.** `TestDemandTakesABinaryParameterOfAnotherType`.

**Cost.** The error for an invalid value of such a parameter follows the result row.
