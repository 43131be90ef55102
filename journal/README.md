# Journal

Each entry has the problem, the options with their numbers, and what failed. It describes the code, under the names of that time, when the
decision was made, and many timings come from a busy machine. [docs/](../README.md#documentation) describes the present.

| Index | Entries |
|---|---|
| [Decisions](decisions/README.md) | One for each design decision, in `decisions/AREA/` |
| [Bugs](bugs/README.md) | One for each class of bugs, in `bugs/AREA/` |
