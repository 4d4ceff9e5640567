# An import hid a listing under `PYTHONPATH`

**Showed.** As `import-hides-a-scripts-listing`, with `PYTHONPATH` set, or with `-I`.

**Cause.** An import that begins in a directory which Python knew at its start looked like the rest of a search.

**Fix.** A first listing passes for part of a search only if the directory could be the script's: it holds a `.py` file or an executable one,
or is the working directory. For those, see `import-hides-a-listing-beside-a-program`, which is open.

**Test.** `tests/bugs/cases/import-hides-a-listing-under-pythonpath`.

**Cost.** One more reading of such a directory. A new file in one that is on the path and holds no program can have the same command refused. `tessellate resume` goes on.
