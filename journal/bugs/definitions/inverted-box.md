# A box with inverted corners had another value on replicas

Found by an independent tester (a model). `box(circle(point(0,0), -1))` contains no point on the primary, and contained the origin on a replica.

**Cause.** `box_recv` reorders the corners that `box_send` has sent as they are stored.

**Fix.** In the store, `box` has a receive function that calls that of `lseg`, which has the same layout, in the superuser's sessions. Using that one for everybody
would have left readers' binary parameters unordered.

The value of an added column's old rows travels as text. The table is now copied if that value, of any type, has another text after the store has read it.

A copy reads a table as text if one of its columns has no binary format, or a receive function rejects a value. That still reordered a box, and regrouped a `tsquery`.
Such a range is now copied one column at a time, those two types in the binary format. That reads it once for each column, and a seed does not freeze its rows.

**Wrong guess:** that a constant in a definition has the same problem. A stored constant comes from the input function, so its corners are ordered on the primary too.

**Tests.** `TestInvertedBoxesKeepTheirCorners`, for a seed, the log, an array and a reader's parameter; `TestValuesThatTheirInputFunctionsChange`.

**Cost.** One PL/pgSQL call for each box that is received. It was not measured.
