# Class: broken-promise
# Needs: an ordinary fault
# Promise: `finishes`, `default-standby`: a node that shares the job's directory, working directory and output takes over.
# Happens: a long job's working directory is on another shared file system than its --job-dir. Short jobs are run in that working directory meanwhile. Each has
#   one chance in 16 of overwriting the long job's token, and then removing it. When the launcher's machine is lost, every node declines. Nothing warns of it.
# Cause: `Tokens::leave_in` (crates/hostfs/src/world/token.rs:28) sets one of 16 names, by chance, without XATTR_CREATE, and nobody looks at it again.
#   Confirmed by listing the attributes.
# Fix: take a free name if there is one, and have a launcher put its token back with each beat.
# Control: no short jobs.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested the standby, etcd and the promises, and wrote none of them
# Limit: 300
if [ -z "${IS_APART:-}" ]; then
  needs_root; needs unshare
  IS_APART=1 exec unshare --mount bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
mkdir "$dir/project" && mount --bind "$dir/project" "$dir/project" && cd "$dir/project" || unsure "no mount"
. "$lib/common/machines.sh"
here=$lib/common build steps; standing 2
tokens() { python3 -c 'import os; print(*(os.getxattr(".", it).hex() for it in os.listxattr(".") if "shared" in it))'; }
on 9 "$ts" run "${where[@]}" --job-dir "$job_dir" -- "$dir/steps" "append table first" "await go" "append table second" >out & disown
within 30 grep -q first table && checkpoint || unsure "no checkpoint"
token=$(tokens); [ -n "$token" ] || unsure "needs extended attributes"
count=0
while [ -z "${CONTROL:-}" ] && [ $count -lt 100 ] && [[ $(tokens) = *$token* ]]; do
  on 9 "$ts" run "${where[@]}" --job-dir "$dir/short" -- /bin/true >/dev/null 2>&1 || unsure "a short job failed"
  count=$((count + 1))
done
power_off 9; touch go
within 120 eval 'has_ended || [ "$(grep -c "nothing shows" "$job_dir/standby.log")" = 2 ]'
grep "nothing shows" "$job_dir/standby.log" && bug "after $count short jobs, no node takes the long one over"
[ "$(note "s['exit_status']")" = 0 ] && [ "$(xargs <table)" = "first second" ] || unsure "the job did not finish"
holds "a node finished the job"
