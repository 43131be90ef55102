# An exception handler hid a guard's error

Found by an independent tester (a model). A function with `EXCEPTION WHEN OTHERS` returned its fallback value during `ADD COLUMN`, while a table caught up, and always for an unreplicated table.

**Cause.** The store's refusals were ordinary errors, and the gateway learned of them only if they reached it.

**Fix.** `slipstream.raise_refusal` first sends an `INFO` notice, which neither a handler nor `client_min_messages` suppresses. The gateway fails or repeats the statement on it.
Errors that a standby raises too can still be caught.

**Test.** `TestNoReadEscapesAGuard`.

**Cost.** These errors no longer have a context, and the function runs to its end before the client gets one.
