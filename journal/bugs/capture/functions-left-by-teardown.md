# Teardown left two functions of bbbd2b3

Found by an independent tester (a model): `teardown-leaves-functions-of-previous-release`. It reported them as the user's, and the next set-up refused the schema.

**Cause.** The list of earlier releases' functions was kept by memory, and lacked two.

**Fix and test.** They are listed, and `TestUninstallationHasTheFunctionsOfAllReleases` compares the list with the functions of every release.
