# Class: lost-job
# Needs: plain use
# Promise: `as-linux`: it makes no difference to a program that another opens its input.
# Happens: Threads of a job make calls beside a mapped file on tmpfs, while another process opens that to write, and changes nothing. SIGIO ends the job.
# Cause: crates/sys/src/lease.rs let two threads take a lease by one description. The end of the first clears the owner that the second has named.
# Control: Nobody opens the file.
build job
place=$(mktemp -d -p /dev/shm) && cd "$place" || unsure "needs /dev/shm"
truncate -s 1M table
[ -n "${CONTROL:-}" ] || { "$dir/job" opener & opener=$!; }
trap 'kill ${opener:-}; rm -r "$place"' EXIT
said=$(timeout 150 "$ts" run --nodes 2 -- "$dir/job"); status=$?
[ $status != $((128 + $(kill -l IO))) ] || bug "SIGIO ended the job"
[ "$status:$said" = 0:0 ] || unsure "status $status: $said"
holds "the job ended as on Linux"
