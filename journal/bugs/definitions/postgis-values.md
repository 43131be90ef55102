# PostGIS values changed on their way to a replica

Found by an independent tester (a model). A `box2d` had rounded coordinates on replicas, and `POINT(NaN NaN)` became `POINT EMPTY`.

**Boxes.** `box2d` and `box3d` have no binary format, and their text has 15 digits. pgoutput offers nothing more exact, so their tables are now refused, like those with `seg`.
So are those with `spheroid`, which has no binary format either. Set-up unpublishes existing tables and refuses existing materialized views, which an upgrade from
76adb19 with PostGIS confirmed. A list of accepted types would have refused the exact types of unknown extensions. Test: `TestTypesWithRoundedTextAreNotPublished`.

The point has [its own entry](../seeding/postgis-nan-point.md).

**Cost.** Tables with the three types are no longer readable on replicas. `geometry` holds a box exactly.

**Later,** the WAL decoder came to deliver these types [as their stored bytes](../../decisions/sources/extension-types.md#stored-bytes-for-six-types). pgoutput still refuses their tables.
