# Class: lost job
# Promise: docs/launching.md: "`--rerun-children` says that it is safe to run that program again"
# Shows: After the last checkpoint a child edits a file that the job had read, and the launcher is killed. `resume --rerun-children` is refused until the file is put back.
# Control: it holds with CONTROL=1, where the child edits another file.
# Limit: 60
. "$lib/twice/lib.sh"
echo 1 >state; sleep .1
export STEPS="read state
wait $dir/gate
run echo 22 >state${CONTROL:+2}; touch edited; until [ -e end ]; do sleep .1; done"
"$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/steps" >out 2>"$dir/err" & job=$!
within 20 grep -q waiting "$dir/err" && checkpoint || unsure "the job did not start"
touch "$dir/gate"; within 20 test -e edited || unsure "the child did not run"
kill -9 $job; wait $job; touch end
"$ts" resume "$dir/job" --rerun-children >out || bug "the resume ended with status $?"
holds "the job went on"
