# Class: lost-data
# Needs: an ordinary fault
# Promise: `beside-others`: what others append to a file survives a rollback, or is set aside.
# Happens: On a network file system, another process keeps appending to the file that the job was given with `>>`. A worker is killed. Some of its lines are in no file.
# Cause: With no lease to be had there, the file was simply cut.
# Control: The kill.
# Found by: a model that read the code
if [ $$ != 1 ]; then
  needs_root; needs unshare pkg-config perl; [ -c /dev/fuse ] && pkg-config fuse3 || unsure "needs FUSE and libfuse3-dev"
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
. "$here/turns.sh"
read -ra fuse < <(pkg-config --cflags --libs fuse3)
here=$lib/common build netfs "${fuse[@]}"
here=$lib/common build no-leases
mkdir "$dir/server" "$dir/net"
"$dir/netfs" "$dir/server" "$(realpath "$dir/net")" &
within 10 mountpoint "$dir/net" && cd "$dir/net" || unsure "cannot mount"
"$dir/no-leases" "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e '$| = 1;
  for (qw(one two)) { print "$_\n"; print STDERR "$_\n"; select undef, undef, undef, .02 until -e "../signs/$_" }' >>out 2>"$dir/err" & job=$!
# This client caches a length for each hard link.
served=$dir/server
. "$here/appender.sh"
