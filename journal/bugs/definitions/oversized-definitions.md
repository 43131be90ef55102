# A huge definition could not be described

**Found** while looking for relatives of [huge role settings](../access/oversized-role-settings.md).

**Cause.** A description is one jsonb value of at most 256 MiB, and a regular expression cannot scan a node tree of that size. Any role that may create an object can exceed both.
The event trigger, the audit and a seed all use those descriptions.

**Fix.** A deparsed text above 32 MiB, or one whose tree exceeds 160 MiB, is replaced by a marker, for which a store creates a placeholder. A comment is replaced by the reason.
An audit omits large function bodies, which their hashes cover, and splits its payloads by size.

**Wrong guess.** The missing value of a new column needs no limit, because `pg_attribute` has no TOAST table.

**Test.** `TestOversizedDefinitionsRefuseOnlyTheirObjects`.

**Cost.** Definitions between 32 and 256 MiB are now refused.

**What remains.** Index expressions, parameters' defaults and aggregates' initial values have no limit, and neither has the sum of one command's definitions.
