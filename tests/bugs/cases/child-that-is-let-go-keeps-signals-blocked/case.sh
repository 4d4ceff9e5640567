# Class: wrong answer
# Promise: docs/children.md: a child that Tessellate lets go of then runs as usual
# Shows: a child waits in `read` while its own child runs a set-user-id program, or asks to be debugged.
#   Afterwards it must have no signal blocked.
build calls; cp /bin/true "$dir/special"; chmod u+s "$dir/special"
for kind in setuid debugger; do
  said=$(timeout 60 "$ts" run -n 2 --job-dir "$dir/$kind" -- "$dir/calls" "$dir/calls $kind $dir/special")
  [ "$said" = "0 0 0" ] || bug "$kind: read, status and whether SIGCHLD is blocked: '$said'"
done

# Nor may the observer stay if the job is stopped as a group, and then its launcher is killed.
setsid "$ts" run -n 2 --job-dir "$dir/paused" -- "$dir/calls" "grep TracerPid /proc/self/status >$dir/tracer; sleep 100" & job=$!
within 30 test -s "$dir/tracer" || unsure "the child did not start"
kill -STOP -- -$job; kill -9 $job
within 30 gone "$(cut -f2 "$dir/tracer")" || bug "the observer outlived its launcher"
holds "its mask is its own"
