# Queries resolved to other overloads when a replica lacked an extension

Found by an independent tester (a model). An extension defined `length(varchar)` and `=` for `varchar`, and only the primary had its files. The replica used the built-in ones, and answered `2|0` instead of `1|1`. Release 76adb19 had it too.

**Cause.** The primary described the code of an extension only by digests, so the store had nothing from which to create placeholders, as it does for a user's objects.
A member that only a newer version has was missing in the same way, and so was a differing cast or operator after its removal.

**Fix.** An extension's description has the signature of each function, operator and cast. The store creates a placeholder that raises `55000` for each whose digest it lacks, and replaces those when the members change.
A function with a result of the extension's base type gets the result `text`. An upgraded store requests the signatures of its failed extensions, without a seed.

**A wrong guess.** An earlier review held that a missing function always gives an error.

**Test.** `TestAbsentExtensionMembersResolveToNoOtherOverload`.

**Cost.** A larger description of each extension. That was not measured.

**What remains.** The placeholders arrive once a relay has been upgraded too. As with a user's function, an exception handler can catch a placeholder's error.
