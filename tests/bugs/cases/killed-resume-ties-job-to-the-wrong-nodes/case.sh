# Class: lost job
# Promise: docs/failures.md: "If the checkpoints are on the nodes' own disks, then half of those nodes must be up, with one copy of everything among them."
# Shows: A job is stopped on nodes a and b. A resume on three others is killed before any thread has run there, and those are given back. A resume on a and b, which have both copies, should go on. It halts.
# Seen: 3 of 3. Control: `refused-resume-ties-job-to-the-wrong-nodes`.
# Limit: 150
here=$here/../refused-resume-ties-job-to-the-wrong-nodes build heap
start_daemons 5
old=$(cut -d, -f1-2 <<<"$hosts") new=$(cut -d, -f3-5 <<<"$hosts")
"$ts" run --hosts "$old" --key "$dir/key" --job-dir "$dir/job" -- "$dir/heap" 100 "$dir/gate" 2>>"$dir/err" & job=$!
within 30 grep -q filled "$dir/err" || unsure "the job did not start"
kill -TERM $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
"$ts" resume "$dir/job" --hosts "$new" & job=$!
# A worker is started once the epoch is open.
until [ -n "$(cat /proc/${daemons[2]}/task/*/children 2>/dev/null)" ] || gone $job; do :; done
kill -KILL $job "${daemons[@]:2}"; wait $job "${daemons[@]:2}" 2>/dev/null
touch "$dir/gate"
"$ts" resume "$dir/job" --hosts "$old" && holds "the job went on"
bug "both nodes that had the checkpoint are up, and resume cannot go on"
