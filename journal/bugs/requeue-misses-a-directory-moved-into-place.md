# `requeue-misses-a-directory-moved-into-place`

**Found by** a test of the fix that holds a requeue to listed names.

**Showed.** A batch script moves a staged directory of samples into place, and runs a program that lists it. After a requeue the staged one has one more sample. The run goes on with the old listing, and gives 0 without that sample.

**Cause.** [A fix](requeue-ignores-listings.md) went by the new name's own time of change. A rename of a directory above it leaves that as it was.

**Fix.** Every difference counts below a directory that has changed since the script began, other than in its entries. That is how a rename shows.

**Cost.** So it does after a `chmod`. A rename is missed if the script then changes that directory's entries too, or if it is the working directory.

**Test.** `tests/bugs/cases/requeue-misses-a-directory-moved-into-place`.
