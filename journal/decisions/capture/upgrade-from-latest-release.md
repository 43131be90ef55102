# Nodes run beside the latest release only

Code that only programs before bbbd2b3 needed is gone: a flag of the relay protocol, the repeated capture of roles at each start with the discarding of passwords, and the exemptions of the chaos runs.
Stored data of all releases still opens, and `docs/formats.md` lists its migrations.

**Changed contract.** A rolling upgrade from d656498 can lose a password change between two relays' upgrades again. Such an installation stops all relays before it starts a new one.
One last capture of roles needs no code, because the upgrade changes the database's description.

**Kept, against the plan.** Set-up still adds no table. A running relay of bbbd2b3 compares its own list of tables with the recorded one, and would report an alteration.
Functions that event triggers called are dropped only by `teardown`, because a running command can still call them during an upgrade.

**Checked** once on each source, with two relays and a replica of bbbd2b3, upgraded in turn: no seed, no copy, and the same rows and logins. One heartbeat failed while set-up dropped the table of host rules.
