# Ignoring nothing that a game gives

**The problem.** `t.string(1, 16)` made an unlimited string, the first of two columns of one name vanished, and `toLocaleDateString` gave the day in UTC when asked for Tokyo's.
Types are dropped and not checked, so TypeScript's own errors reach only a developer whose editor shows them.

| Option | Outcome |
|---|---|
| Honour locales, with ICU's data | Not built. It would add megabytes, and a server's upgrade could change a game's order or its day |
| Honour a few options, such as `timeZone: "UTC"` | Not built. The format would still not be that locale's |
| Refuse `localeCompare` altogether | Not built. Without a locale the standard leaves the order to the engine, and packages use it |
| Check stored games too | Not built. An upgrade would stop a running world, or fail calls that had worked |
| Check only at a publish | Not enough. Arguments to `ctx` and locales are known only when their line runs |
| **Mark each newly compiled program, and hold only those to the rule** | Kept |

A name that is given twice leaves no trace in the running program, so the compiler looks for it in every object of the game's own files. The rest is checked as it runs.

A count of arguments alone would refuse `names.map(keyOf)`, which passes an index and the array as well. That shape is let through for functions of at most one argument.
A parameter may share its type with an indexed column, so an index on one is refused only if no column has that type.
