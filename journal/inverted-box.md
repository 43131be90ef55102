# A box with inverted corners had another value on replicas

Found by an independent tester (a model). `box(circle(point(0,0), -1))` contains no point on the primary, and contained the origin on a replica.

**Cause.** `box_recv` reorders the corners that `box_send` has sent as they are stored.

**Fix.** In the store, `box` has a receive function that calls that of `lseg`, which has the same layout, in the superuser's sessions. Using that one for everybody
would have left readers' binary parameters unordered.

The value of an added column's old rows travels as text. The table is now copied if that value, of any type, has another text after the store has read it.

**Still open.** A copy reads a table as text if one of its columns has no binary format, and then still reorders a box. So does a constant in a definition.

**Tests.** `TestInvertedBoxesKeepTheirCorners`, for a seed, the log, an array and a reader's parameter; `TestValuesThatTheirInputFunctionsChange`.

**Cost.** One PL/pgSQL call for each box that is received. It was not measured.
