# A narrow client encoding lets a handler hide a refusal

**Found by** an independent tester (a model). Under WIN1252, a function with `WHEN OTHERS` whose statement contains `Łódź` returned its fallback for an unreplicated table.

**Cause**, by reading. The gateway learns of a [caught refusal](caught-guard-error.md) from a notice. Its context has the statement, whose conversion raises another error before the notice is sent.
The trace of a function with the word `xmin` fails in the same way.

**Open.** No fix was tried. `TestKnownIssuesOfHandlersAndPreparedWrites` shows the first case.
