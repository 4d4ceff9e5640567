# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: rerun-ignores-a-new-hidden-name, where the new name begins like one that a tool makes. So it is with any hidden name in the home directory itself.
# Cause: such names are left out of a listing (`BY_TOOLS` in crates/origin/src/undo/inputs/searches.rs).
# Tried: counting all other hidden names, which mends the rest. Nothing shows which names of a listing a program has used, and to count these too would refuse
#   the same command for an editor's swap file or a workflow engine's log.
. "$lib/twice/lib.sh"
mkdir in; touch in/.tmp-a.fq
begin 'count in/.*.fq'; stop; touch in/.tmp-b.fq; again
[ "$outcome" != 0:1 ] || bug "status 0, with the old count"
holds "$outcome"
