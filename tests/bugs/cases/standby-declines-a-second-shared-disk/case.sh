# Class: lost-job
# Needs: an ordinary fault
# Promise: `default-standby`, a node takes over if it shares the job's directory, the working directory and the output.
# Happens: The job's directory is on one shared file system, and the working directory on another. Neither names a server, as with FUSE.
#   The launching machine loses power. Every node declines. One should finish the job, whose command uses the node's own /usr.
# Cause: Only the job's directory held a token.
# Control: The launching machine is not lost.
# Found by: the model that wrote the check of paths, by reading the promise check's rig
# Limit: 200
. "$here/machines.sh"; build script; standing 3
mkdir "$dir"/{jobs,work}; job_dir=$dir/jobs/job
python3 -c 'import os, sys; os.setxattr(sys.argv[1], "user.trial", b"")' "$dir/jobs" || unsure "needs extended attributes"
for i in 0 1 2 9; do for it in "$dir"/{jobs,work}; do on $i mount --bind "$it" "$it" || unsure "cannot mount"; done; done
cd "$dir/work"
on 9 "$ts" run "${where[@]}" --job-dir "$job_dir" -- "$dir/script" "append list b" "await go" "append list a" "sh sort list" >out 2>"$dir/err" & disown
within 30 grep -q tick "$dir/err" && "$ts" checkpoint "$job_dir" || unsure "no checkpoint: $(cat "$dir/err")"
[ -n "${CONTROL:-}" ] || power_off 9
touch go
within 90 is_in_state finished || bug "no node finished the job: $(tail -n 1 "$job_dir/standby.log")"
[ "$(note "s['exit_status']") $(xargs <out)" = "0 a b" ] || bug "the output is '$(xargs <out)'"
holds "a node finished the job"
