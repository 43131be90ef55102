# DDL at the start of a seed left a view refused, or failed the seed

**Found by** a developer (a model), who ran 22 kinds of DDL between a seed's snapshot and its reading of the definitions, and then applied the log.

**Cause.** Deparsing combines the snapshot's tree with the catalog cache. A view that gives aliases to a table's columns got one for a later column. A function got a default that calls a later function, so a view that calls it was refused.
The primary does not describe those views again, so they stayed refused. `pg_get_viewdef` fails for a dropped view, which ended the seed.

**Fix.** A seed starts over, at most twice, if it has refused a view, function or policy that uses a relation or function which has changed since the snapshot. It does not deparse a dropped view.
Leaving that view out would not work: an audit would take it for an undescribed creation.

**Cost.** If such an object is refused for another reason, concurrent DDL on what it uses repeats the seed's creation of objects.

**Open.** A rename still repeats a seed, and so does the drop of a function or type that a default, policy or surviving view uses, or of a view that another view or a policy uses. A column can lack its default, which a replica only displays, if that calls a function whose new body names a new table.

**Tests.** `TestSeedBesideDDL`. `TestSeedOutlastsTheDropOfAUsedFunction` is expected to fail.
