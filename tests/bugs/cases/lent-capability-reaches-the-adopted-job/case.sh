# Class: security
# Promise: docs/adopting.md: a capability that is lent to `adopt` is given up before the job starts
# Shows: `adopt` is run with CAP_SYS_PTRACE in its ambient set. The adoption must succeed, and then no thread of the launcher, its daemons
#   or their workers, which run the user's code and system calls, may hold any capability.
# Limit: 60
needs_root; needs setpriv; build job
cp "$ts" "$dir/tessellate"; chown -R 61005:61005 "$dir"
user=(setpriv --reuid=61005 --regid=61005 --clear-groups)
"${user[@]}" sh -c 'exec "$@" >out 2>/dev/null' - "$dir/job" "$dir/go" & pid=$!
within 10 grep -q ready out || unsure "it did not start"
"${user[@]}" --inh-caps=+sys_ptrace --ambient-caps=+sys_ptrace "$dir/tessellate" adopt $pid -n 2 --job-dir "$dir/job.d" 2>"$dir/said" & launcher=$!
within 20 grep -q adopted "$dir/said" || bug "it was not adopted: $(cat "$dir/said")"
below() { echo $1; for child in $(cat /proc/$1/task/*/children); do below $child; done; }
held=$(for p in $(below $launcher); do cat /proc/$p/task/*/status; done | grep -E '^Cap(Prm|Inh|Amb)' | grep -vc '0000000000000000$')
touch "$dir/go"; ends 20 $launcher || unsure "it did not end"
[ "$held" = 0 ] || bug "the job's threads held the capability"
holds "the job had no capability"
