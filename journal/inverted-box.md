# A box with inverted corners had another value on replicas

Found by an independent tester (a model). `box(circle(point(0,0), -1))` contains no point on the primary, and contained the origin on a replica.

**Cause.** `box_recv` reorders the corners that `box_send` has sent as they are stored.

**Fix.** In the store, `box` has a receive function that calls that of `lseg`, which has the same layout, in the superuser's sessions. Using that one for everybody
would have left readers' binary parameters unordered.

**Still open.** The text format has no such function. A box is still reordered if it is the default of an added column, or if a copy reads its table as text, which it does
when another column has no binary format. `verify` reports both.

**Test.** `TestInvertedBoxesKeepTheirCorners`, for a seed, the log, an array and a reader's parameter.

**Cost.** One PL/pgSQL call for each box that is received. It was not measured.
