# SJIS hid names from the gateway

Found by an independent tester (a model). Under `client_encoding = SJIS`, a name that mixes multibyte characters with ASCII escaped the checks of changed definitions and of demands.

**Cause.** The lexer took a character's second byte for an ASCII letter.

**Fix.** It reads a copy of the text in which those bytes are masked, for SJIS, SHIFT_JIS_2004, BIG5, GBK, GB18030, UHC and JOHAB.

**Test.** `TestDemandOfAFunctionIsMetHoweverItIsCalled` runs in SJIS.

**Cost.** One copy of each statement in these encodings.
