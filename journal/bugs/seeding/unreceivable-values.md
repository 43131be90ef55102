# One value that the store cannot receive stopped the whole replica

Found by an independent tester (a model). One row with an empty `tsquery`, an unclosed PostGIS polygon, invalid UTF-8 or a
`timestamp(0)` that was rounded out of range made the replica seed. For the first three, every seed then failed too.

**Cause.** Apply and the seed's loader each had a short list of errors that cost one table. Any other was taken for divergence.

**Fix.**
- An error is classified by its statement: any failure of a table's write that is not the server's own belongs to that table.
  The write is repeated once, then suspect indexes are retired, then the table is copied. Readers are no longer disconnected.
- A copy repeats a rejected range as text, which takes an empty `int2vector` and the polygon. Only then does it refuse the table,
  and only if it read the primary and no type has changed meanwhile. A table whose rows the primary cannot send is refused too.
- An empty `tsquery` is ordinary, and a copy for each one would keep a search log unreadable. Migration 060 gives the type a receive function that accepts it.

**Rejected.** Sending `tsquery` as text: its output drops the parentheses of `a & (b & c)`, which is another value.

**Test.** `TestValueThatCannotBeReceivedCostsAtMostItsTable`.

**Cost.** A PL/pgSQL call for each received `tsquery`, not measured. Each write of a value that only text can carry costs a copy of its table.

**Tried later,** on a plain server, and not adopted. A receive function that passes a geometry's bytes to `geometry_in` as hexadecimal text accepts the unclosed polygon.
It made a binary `COPY` of 300,000 valid polygons take 496 ms instead of 216 ms, and it replaces part of an extension's type, which that extension's updates were not tested with.
One that builds an `int2vector` from the result of `array_recv` accepts the empty vector, with an equal binary image.
That vector is the only input of the tests of the text fallback, so they need another one first.
