# `--store-setting slipstream.max_staleness` was ignored

**Found by** the independent tests of 4bb018a: `store-setting-of-max-staleness-is-ignored.sh`. A replica accepted the value `0` and served under `2s`.

**Cause.** The gateway sends its built-in defaults as startup parameters, which override the store's configuration file. It omitted only those that the client, the role or the primary's server had stated.

**Fix.** It also omits the names that the store's configuration has, for all four settings. The replica refuses to start with an invalid value, a misspelled name or the store's internal name, each of which had been ignored.

**Test.** `TestStoreSettingReplacesTheDefaultsOfTheGateway`, `TestStoreSettingCannotOverrideARequiredOne`.
