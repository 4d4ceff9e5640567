# An import hid a script's own listing

**Showed.** A Python script checked a directory, listed it, and then imported a module. The same command gave the old answer after a sample was added there.

**Cause.** The import began in the script's directory, and a step to any directory that had been searched before passed for the rest of a search.
And each new thread or fork passed for a Python that was starting, whose listings are all for modules.

**Fix.** Only Python's library and the directories that it knew at its start count so. The script's directory comes before those on the path.
If it is among them, or not on the path, see `import-hides-a-listing-under-pythonpath`.
A start is known by the look for `pyvenv.cfg` or `Modules/Setup.local`.

**Test.** `tests/bugs/cases/import-hides-a-scripts-listing`.

**Cost.** A new file in a directory that a script has itself put on its path now mostly has the same command refused. `tessellate resume` goes on.
