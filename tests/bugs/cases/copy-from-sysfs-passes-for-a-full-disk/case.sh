# Class: lost-job
# Needs: plain use
# Promise: `as-linux`, `halt-causes`: a job whose disks have room is not halted for lack of it.
# Happens: A child copies a file of /sys with Python's `shutil`, which uses `sendfile`, as busybox does. The job halts with "a child has found no room", though the disk has 50 GB.
# Control: The source is an ordinary file.
# Repeats: 3 of 3 runs; the control holds in 1 of 1
needs python3
source=/sys/devices/system/cpu/online; [ -z "${CONTROL:-}" ] || source=/etc/passwd
[ -r $source ] || unsure "needs /sys"
command="python3 -c 'import shutil; shutil.copyfile(\"$source\", \"copy\")'"
"$ts" run --nodes 2 --job-dir job -- perl -e 'exit !!system $ARGV[0]' "$command" 2>"$dir/err"; status=$?
[ $status = 0 ] && [ "$(cat $source)" = "$(cat copy)" ] || bug "status $status: $(tail -n 1 "$dir/err")"
holds "it finished"
