# A rerun took a directory that a script had checked for one of Python's

**Showed.** A script resolved a directory's name, checked it twice and listed it. The same command gave the old answer after a sample was added there.

**Cause.** Any first listing after three such questions passed for a search for modules.

**Fix.** That holds only while Python starts. Later, the next calls must show that it was a search, [as for a second listing](bug-pythons-second-listing-stops-rerun.md).
A script that imports a new module straight after such a listing was [still mistaken](bug-import-hides-a-scripts-listing.md).

**Test.** `tests/bugs/cases/rerun-takes-a-checked-directory-for-pythons`.

**Cost.** A new file in a directory that a script has itself put on its path may have the same command refused. `tessellate resume` goes on.
