# Handlers and catalogs hid objects of kinds that are never replicated

**Found by** the independent tests of 4bb018a (`handler-hides-missing-foreign-server.sh`, `handler-hides-missing-operator-class.sh`).

**Symptom.** A function with `WHEN OTHERS` returned its fallback if it named a foreign server, grouped `json` by a user's default operator class, read `pg_stat_statements`
without its library or grouped by a temporal key. `pg_foreign_server` and similar catalogs were empty.

**Cause.** The list of missing objects had only the kinds that the primary describes. Only a default B-tree class that replaces a built-in one had a placeholder.

**Fix.** The primary [lists all other kinds](../../decisions/gateway/undescribed-objects.md). Every default B-tree or hash class that can decide an order or an equality has a placeholder.
Under a handler, a function is refused if its library can look up a missing foreign server, or can depend on a preload that the store lacks.
While an earlier release's description lacks the names of an absent extension's members or of the primary's locales, a handler that could need them is refused too.

An upgraded store [requests the classes that it lacks](upgraded-store-lacks-operator-class.md).

**Tests.** `TestObjectOfAnUnreplicatedKindIsRefusedAndNotMissed` and `TestDescriptionOfAnEarlierRelayHidesNoMissingObject`.
