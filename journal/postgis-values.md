# PostGIS values changed on their way to a replica

Found by an independent tester (a model). A `box2d` had rounded coordinates on replicas, and `POINT(NaN NaN)` became `POINT EMPTY`.

**Boxes.** `box2d` and `box3d` have no binary format, and their text has 15 digits. pgoutput offers nothing more exact, so their tables are now refused, like those with `seg`.
So are those with `spheroid`, which has no binary format either. Set-up unpublishes existing tables and refuses existing materialized views, which an upgrade from
76adb19 with PostGIS confirmed. A list of accepted types would have refused the exact types of unknown extensions. Test: `TestTypesWithRoundedTextAreNotPublished`.

**The point is not fixed.** In an experiment both points had equal results of `geometry_send`, `ST_AsEWKB` and the output function, so no relay can tell them apart from pgoutput's data.
The WAL decoder does not support PostGIS. Two ways remain, and neither was built:

- Copying or refusing a table at each such value would do the same for every write of a row with a real `POINT EMPTY`, which is an ordinary value.
- Reading the row from the primary fails while it is uncommitted or after its next change.

`TestValuesThatTheirInputFunctionsChange` shows the bug where PostGIS is installed.

**Cost.** Tables with the three types are no longer readable on replicas. `geometry` holds a box exactly.
