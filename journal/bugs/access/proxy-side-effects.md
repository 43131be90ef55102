# A superuser's member broke an empty ACL, and made policies end all readers

**Found by** independent testers (models). With `GRANT postgres TO x`, `REVOKE ALL` from a table's owner gave `ACL arrays must be one-dimensional` to every reader, and
the next `GRANT` forced a seed. With the same membership, row-level security on one table ended the readers of all.

**Causes.** PostgreSQL's empty ACL has one dimension, so it is not equal to `'{}'`, and the copy of the proxies' privileges wrote an array without any.
The update of the proxies' policies raised the global barrier.

**Fix.** The copy skips empty lists, `write_acl` writes an item without privileges for one, and migration 045 repairs the lists that exist. A proxy's policy
excludes only the readers of its table. The tester saw the same barrier for `ALTER DOMAIN ... DROP CONSTRAINT`, which now excludes only the domain's users,
and for a new column of a table whose row type a view selects, which excludes only that view's.

**Tests.** `TestProxiesAffectOnlyTheirTables`, `TestDroppedDomainConstraintAffectsOnlyItsUsers`, `TestRowTypeInAViewAffectsOnlyThatView`.

**Cost.** None known.
