# Class: hang
# Needs: plain use
# Promise: `no-hang`: the job goes on, halts, or says that it waits for nodes.
# Happens: `run -- yes | head -1`, with the stores on the same disk as the held output. That output fills the disk before any checkpoint, so none fits, and `head` never gets its line.
# Cause: A checkpoint was asked for only once the disk was full.
# Control: The program writes only 1 MB.
# Limit: 150
needs unshare
[ -n "${is_apart:-}" ] || is_apart=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
mkdir "$dir/small" && mount -t tmpfs -o size=1G none "$dir/small" || unsure "cannot make a file system"
# Under 40 MB a second, since a checkpoint on a busy machine must be able to keep up.
tool='$| = 1; for (1 .. ($ENV{CONTROL} ? 1 : 1e9)) { print "y\n" x 500000; select undef, undef, undef, .025 }'
TMPDIR=$dir/small "$ts" run --nodes 2 --checkpoint-every 1000h -- perl -e "$tool" 2>"$dir/err" > >(head -n 1 >out) & job=$!
ends 100 $job || bug "it has not ended, and the disk is $(df --output=pcent "$dir/small" | tail -n 1) full: $(tail -n 1 "$dir/err")"
[ "$(cat out)" = y ] || bug "status $status, and the reader got '$(cat out)': $(tail -n 1 "$dir/err")"
holds "the reader got its line, and the job ended with $status"
