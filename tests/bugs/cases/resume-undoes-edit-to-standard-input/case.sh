# Class: lost data
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: the program only reads a file that the shell has opened with `<>`. The job is stopped and the file is edited. The same command puts the old
#   content back, and gives the old answer.
# Control: it goes on once the file has its old content again (part of this case).
number=${NUMBER:-0}
script="read -u $number line; echo waiting >&2; until [ -e ../gate ]; do :; done; echo \$line"
submit() { eval "exec $number<>in; ${PREPARE:-}"; exec "$ts" run -n 2 --job-dir "$dir/job" -- bash -c "$script" >out; }
echo old >in
(submit) 2>"$dir/err" & job=$!
within 20 grep -q waiting "$dir/err" && kill $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
echo new >in; touch "$dir/gate"
(submit); status=$?
[ "$(cat in)" = new ] || bug "status $status, and the edit has been undone"
[ $status:$(cat out) != 0:old ] || bug "status 0, with the old answer"
"$ts" resume "$dir/job"; [ "$(cat in)" = new ] || bug "resume has undone the edit"
echo old >in
(submit) && [ "$(cat out)" = old ] || bug "it did not go on with the file as it was"
holds "the edit was kept"
