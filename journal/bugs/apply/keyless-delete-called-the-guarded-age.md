# Keyless deletes took half as much CPU time again

Found by a comparison with 4bb018a during a test of [the fixes of keyless deletes](keyless-delete-of-a-similar-row.md). No release has it.

**Symptom.** Deleting 200,000 narrow rows took 1.5 to 1.9 s of the store's CPU time, against 1.0 to 1.3 s on 4bb018a (a loaded machine, `/proc/PID/stat`).

**Cause.** The statement ordered its candidates by `age(xmin)`. The gateway replaces that function with one that reads two settings, and each read had become a call of a
PL/pgSQL function with `SECURITY DEFINER`. The first guess was the second scan, which had lost its condition on `xmax`. Restoring that condition changed nothing, and
skipping the scan saved about 10%, which was not worth a longer statement. The sort key in `auto_explain`'s plan showed the cause.

**Fix.** The statement computes the order from the snapshot, once. The same delete takes 1.1 s.

**Test.** `TestKeylessDeleteTakesNewestRowWithoutCallingAge`.
