# Class: wrong-answer
# Needs: plain use
# Promise: `same-command`: it ends as a native run would, or is refused.
# Happens: Before each part, a tool looks for an optional mask. Its parts hardly compute, and it is stopped. The mask is added, and the same command uses it for only the rest.
# Control: The first part computes for a second.
. "$here/turns.sh"
build parts
go() { "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/parts" >"$dir/out" 2>"$dir/err" & job=$!; }
go; at one; stop; touch mask; pass one; go; is_refused "mask has been added"
rm mask; go; succeeds
grep -q 'going on' "$dir/err" && [ "$(cat "$dir/out")" = "plain plain" ] || bug "status 0, with: $(cat "$dir/out")"
holds "it was refused, and went on without the mask"
