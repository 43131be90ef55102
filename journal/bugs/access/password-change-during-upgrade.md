# A password change between two relays' upgrades never reached replicas

**Found by** an independent tester (a model). After the upgrade from d656498, the old password still worked, and the new one and a new role were refused.

**Cause.** The upgraded capture keeps verifiers out of the WAL, and only an upgraded relay adds them. The replica followed the old relay, and nothing sent them later.

**Fix.** Each relay process repeats the capture of all roles once, which also repairs a store that has the outdated passwords. Until then, a replica that receives a
changed row of `pg_authid` without its verifier removes that role's password, so the old one stops working.

**Tests.** `TestPasswordChangeWithoutSecretsIsRepeated`, and `TestLoginsThatThePrimaryRefuses` for the relay's start.

**Cost.** One description of all roles at each start of a relay. A role that is altered during that upgrade cannot log in until the last relay has restarted.
