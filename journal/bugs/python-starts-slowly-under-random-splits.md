# `python-starts-slowly-under-random-splits`

**Showed.** under two options that exist only for tests, Python takes about 70 s to reach its first line. A failure meanwhile starts that again.

**Cause.** its one thread runs all the while, but is moved every 20 ms, and a quarter of the pages that it then misses are split. In 40 s it made 170,000 misses, and its code runs translated wherever it touches such a page. No fix is wanted that makes those options gentler, since other tests rely on them.

**Seen.** every time. Control: without those options (part of this case).

**Open.** A fix is left to try.

**Test.** `tests/bugs/cases/python-starts-slowly-under-random-splits`.
