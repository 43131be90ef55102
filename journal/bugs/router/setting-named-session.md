# `SET session.user_id` reached another client

**Found by** the independent tests of 4bb018a: `setting-named-session-leaks-to-other-client`.

**How it showed.** One client read another's rows through a policy, and its own writes ran without the setting.

**Cause.** The lexer took `session` or `local` before a period for the keyword, so the name was empty and no export probed it.
Long names were wrong twice: PostgreSQL truncates each part of a name in `SET` to 63 bytes, and the restoration quoted the whole name as one part.

**Fix.** Those words are keywords only without a period. Names are truncated and quoted by parts. A name that `SET` cannot restore pins the session.

**Tests.** `TestSessionEffects`, `TestBackendHandOver` (settings), `TestStateOnPrimary` (settings), and the generator `placeholders` of `TestRouterAnswersLikePostgreSQL`.
