# Class: lost data
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: the program only reads a file that the shell has opened with `<>`. The job is stopped and the file is edited. The same command puts the old
#   content back, and gives the old answer.
# Cause: every file that is given open for writing counts as output (crates/origin/src/given/mod.rs), and so returns to the checkpoint.
# Tried: nothing. To refuse any such file that has changed would refuse a script that keeps its own number in a lock file, as with `exec 9<>lock`.
script='read line; echo waiting >&2; until [ -e ../gate ]; do :; done; echo $line'
submit() { exec "$ts" run -n 2 --job-dir "$dir/job" -- bash -c "$script" <>in >out; }
echo old >in
(submit) 2>"$dir/err" & job=$!
within 20 grep -q waiting "$dir/err" && kill $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
echo new >in; touch "$dir/gate"
(submit); status=$?
[ "$(cat in)" = new ] || bug "status $status, and the edit has been undone"
[ $status:$(cat out) != 0:old ] || bug "status 0, with the old answer"
holds "the edit was kept"
