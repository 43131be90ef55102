# Physical facts and library versions stay the replica's own

Both differences were admitted before the review of wrong answers. Neither has a fix that is better than the bug, so both are known issues.

## `ctid`, sizes, `TABLESAMPLE` and a geometry's cached box

A physical standby shares these with its primary. A store writes rows in its own order, with its own compression, and vacuums by itself.

- **Equal answers** need the primary's pages. That is physical replication, whose single replay process is what Slipstream replaces.
- **An error** would break ordinary use. Monitoring calls `pg_relation_size` and `pg_column_size` on any server, tools read `ctid` to divide a scan, and `TABLESAMPLE` without a seed promises only a sample.
  Within a replica each answer is true of that replica.
- The cases in which such a fact is carried to another server are closed separately: `TABLESAMPLE ... REPEATABLE` is refused, and a router sends `ctid` to the primary.

## Other libraries and major versions

A physical standby with another glibc or ICU also sorts by its own, and only warns. Its indexes are then wrong too, while a store builds its own.

- **The primary's order** would need its library in the store's process.
- **Refusing** each replica whose version string differs would stop a fleet at every update of the primary's operating system, although most versions sort alike. Partitions and generated columns, where a difference would change stored rows, are checked.
- A store of a newer major version is the operator's explicit choice, made to get that version's behavior.
