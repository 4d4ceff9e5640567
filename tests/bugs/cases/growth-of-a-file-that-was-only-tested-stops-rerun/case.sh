# Class: lost job
# Promise: docs/launching.md: the same command is refused on any difference that the job saw, and `tessellate resume` goes on
# Shows: a shell asks whether a file is there, with the same `stat` as for `[ input -nt index ]`. Another adds a line to that file, and the same command is refused.
#   The job must not be lost by that.
. "$lib/twice/lib.sh"
script='[ -e notes.txt ] && echo waiting >&2; until [ -e ../gate ]; do :; done; echo done'
command=("$ts" run -n 2 --job-dir "$dir/job" -- bash -c "$script")
echo one >notes.txt
"${command[@]}" >out 2>"$dir/err" & job=$!
within 20 grep -q waiting "$dir/err" && kill $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
echo two >>notes.txt; refused notes.txt done
holds "it was refused, and resume went on"
