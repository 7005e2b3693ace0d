# Data that is compiled in

**The problem.** `#include "hours.csv"` gave the dose of hour `060` in hour 48, with exit code 0. The recipe had left the documents, but not users' models.

| Option | |
| --- | --- |
| Refuse by the file's ending | Refuses a clean table, which ae355da's documents recommended, and misses `hours.inc` |
| Refuse every octal number | Refuses `mode & 0777` |
| Strip the zeros | The same file would mean one thing to halo and another to a compiler |
| **Refuse what C++ misreads, in the user's included files** | Chosen |

A file without a semicolon is data. There halo refuses a leading zero that changes the value, a quotient of integers, a date, and a row that C++ would join to the one before (`1,2` above `-3,4` is three numbers).
In any other included file it refuses only the leading zero, and only in a list in braces, which is what `sed` makes of a table. The model's own `.cpp` file is taken to be written as C++.

At first we held that a decimal comma cannot be found, since `1,5` is also two numbers. [What it fills tells more](bugs/decimal-comma-in-included-data.md). With libstdc++, parts of Boost and five other libraries taken as the user's files, nothing was refused.
