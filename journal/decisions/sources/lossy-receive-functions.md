# The replica, not the source, finds values that a receive function changes

**Problem.** Two kinds of value [survive `send` but not `receive`](../../bugs/sources/values-changed-by-receive.md). Unlike a `NaN` point, they are distinct on the wire.

| Option | Result |
|---|---|
| Mark the row in each source, as for a `NaN` point | Not built. It needs the check twice, pgoutput does not know a container's inner types, and a replica behind an older relay stays wrong. |
| Scan each copied range a second time | Not built. Every table with an array would be read twice on the primary. |
| **Treat them as violated type modifiers (chosen)** | Package `typemod` already walks a sent value to each inner position. Apply and copies share that, and no format changes. A copy scans again only after a hit. |

**Cost.** Apply and copies split each row of a table with an array or a geography; that was not measured. Each write of such a value has its table copied.
Writing it directly would need a second statement for each kind of row change, which these rare values do not justify.

A copy may read keys and keyless tables as stored bytes here, which it may not for a `NaN` point: apply recognizes an old value of these kinds too, so it never deletes the similar row.

## Types of other extensions

pgoutput delivers any extension's type, and nothing proves its receive function. A list of bad types would fail open, so the list is that of the tested ones: the WAL decoder's.
For any other, apply has the store receive and send each value first, which costs one more round trip for a batch with such values. A difference causes a copy.
A copy reads such columns back, compares the text on both servers if the bytes differ, and then refuses the table. `TestValueOfUnknownTypeIsExactOrRefused` has a type that loses bits.
A send function that itself drops information stays undetected, because neither pgoutput nor `COPY` shows more.

## What needs no fix

The store regroups `a & (b & c)` in an `ltxtquery` or a `query_int`. Both operators are associative and have no side effect, the text is the same, and neither type has a comparison.
Only a function on the stored bytes could tell them apart.
