# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: rerun-ignores-a-new-hidden-name, where the new name begins like one that a tool makes. So it is with any hidden name in the home directory itself.
. "$lib/twice/lib.sh"
mkdir in; touch in/.tmp-a.fq
begin 'count in/.*.fq'; stop; touch in/.tmp-b.fq; refused in/.tmp-b.fq 1
holds "it was refused"
