# Class: lost job
# Promise: docs/launching.md: "Run the same command in the same directory, and the job goes on"
# Shows: the program only asks whether a file in its working directory is there. Another adds a line to that file, and the same command is refused.
# Cause: the length of such a file is kept unless its name is like a log's (crates/origin/src/undo/inputs/searches.rs).
# Tried: keeping, for bash, dash and `test`, only whether the file is empty. This case then held, but `[ input -nt index ]` makes the same `stat`, and gave the old
#   answer after the input had grown. That is worse than a refusal, so it was not kept. Nothing shows which part of a `stat` is used. The program's `access` keeps no length.
script='[ -e notes.txt ] && echo waiting >&2; until [ -e ../gate ]; do :; done; echo done'
submit() { exec "$ts" run -n 2 --job-dir "$dir/job" -- bash -c "$script" >out; }
echo one >notes.txt
(submit) 2>"$dir/err" & job=$!
within 20 grep -q waiting "$dir/err" && kill $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
echo two >>notes.txt; touch "$dir/gate"
(submit) || bug "status $?, though the program had no use for the file's length"
holds "it went on"
