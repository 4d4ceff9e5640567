# Class: lost job
# Promise: docs/launching.md: "Run the same command in the same directory, and the job goes on"
# Shows: the program only asks whether a file in its working directory is there. Another adds a line to that file, and the same command is refused.
# Cause: the length of such a file is kept unless its name is like a log's (crates/origin/src/undo/inputs/searches.rs).
# Tried: nothing. Shells and Python ask with `stat`, which gives the length too, and nothing shows whether that is used. See rerun-ignores-what-was-only-looked-at.
script='[ -e notes.txt ] && echo waiting >&2; until [ -e ../gate ]; do :; done; echo done'
submit() { exec "$ts" run -n 2 --job-dir "$dir/job" -- bash -c "$script" >out; }
echo one >notes.txt
(submit) 2>"$dir/err" & job=$!
within 20 grep -q waiting "$dir/err" && kill $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
echo two >>notes.txt; touch "$dir/gate"
(submit) || bug "status $?, though the program had no use for the file's length"
holds "it went on"
