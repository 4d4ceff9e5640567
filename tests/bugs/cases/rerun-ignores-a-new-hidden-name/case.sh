# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: the program lists a directory, and uses names that begin with a dot. The job is stopped, one is added, and the same command gives the old answer.
# Cause: crates/origin/src/undo/inputs/searches.rs leaves hidden names out of a listing.
# Tried: nothing. NFS, editors and workflow engines make such names between any two submissions, and nothing shows which of them a program has used.
. "$lib/twice/lib.sh"
mkdir in; touch in/.a.fq
begin 'count in/.*.fq'; stop; touch in/.b.fq; again
[ "$outcome" != 0:1 ] || bug "status 0, with the old count"
holds "$outcome"
