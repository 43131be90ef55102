# A view of a built-in role missed rows

Found by an independent tester (a model). After `GRANT app TO pg_read_all_data`, a view or `SECURITY DEFINER` function of that built-in role lacked the rows of the policies for `app`, or got `42501`.

**Cause.** Built-in roles are not described. Their members got their memberships, and they themselves did not.

**Fix.** The database's description lists those memberships. The store inserts them into its own `pg_auth_members`, because the replica's superusers belong to built-in roles, and `GRANT` would reject the cycle.
A superuser or a withheld built-in role is replaced by its proxy. Such a change ends older readers of the role's views.

**Test.** `TestRoleFactsAndNarrowPrivilegesMatchThePrimary`.

**Cost.** It also ends the running transactions of superusers and their members, and `slipstream_reader` becomes a member of what `pg_read_all_data` is granted.
