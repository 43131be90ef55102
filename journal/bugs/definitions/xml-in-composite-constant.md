# A composite constant with xml was refused

Found by an independent tester (a model).

**Symptom.** A view with the constant (10,<a/>) was not replicated.

**Cause.** The compared hash included the type's OID, which differs on a store.

**Fix.** The hash omits the OID in the header of a composite value or an array.

**Test.** `TestXMLConstantInAUserDefinedType` fails without the fix.

**Limits and cost.** By reading, nested user-defined types beside xml and a byte 0x0a are still refused.
