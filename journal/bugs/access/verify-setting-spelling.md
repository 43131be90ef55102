# Verify reported two spellings of a setting as a difference

**Found by** an independent tester (a model), after `ALTER DATABASE ... SET DateStyle`.

**Symptom.** `verify` failed on a correct replica, with "iso, mdy" against "ISO, MDY", and advised a seed.

**Cause.** While a database's or role's setting hides the server's value, the primary reports the text of its configuration file. The store had the canonical form from before.

**Fix.** If two values differ, the store converts both to their canonical form with `set_config`, inside a savepoint.

**Wrong guess.** The first test passed without the fix: it did not set `datestyle` in the primary's configuration.

**Cost.** Six round trips for each differing setting.

**Test.** `TestVerifyAcceptsAnotherSpellingOfASetting`.
