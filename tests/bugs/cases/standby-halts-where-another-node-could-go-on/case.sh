# Class: lost-job
# Needs: an ordinary fault
# Promise: `default-standby`. There is always a deputy while one is possible.
# Happens: the first node lacks the mount that has the job's input, and the second has it. The first takes over, and halts when the program opens the input.
#   The second should finish the job. Nobody does.
# Cause: a deputy's halt is final, and its brief drops the tokens that it could not find.
# Control: the first node has the mount too.
# Limit: 300
. "$lib/common/machines.sh"; build later; standing 2
mkdir "$dir"/{export,data}; echo right >"$dir/export/input"; echo wrong >"$dir/data/input"
python3 -c 'import os, sys; os.setxattr(sys.argv[1], "user.trial", b"")' "$dir/export" || unsure "needs extended attributes"
for i in ${CONTROL:+0} 1 9; do on $i mount --bind "$dir/export" "$dir/data" || unsure "cannot mount"; done
on 9 "$ts" run "${where[@]}" --job-dir "$job_dir" --rerun-children -- "$dir/later" "cat $dir/data/input" "$dir/data" >out 2>"$dir/err" & disown
within 60 grep -q waiting "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
power_off 9
touch go
within 200 has_ended; cat "$job_dir/standby.log"
[ "$(note "s['exit_status']") $(cat out)" = "0 right" ] || bug "the job is $(note "s['state']"), with '$(cat out)'"
holds "the node that has the mount finished the job"
