# Class: wrong answer
# Promise: docs/files-and-failures.md: where a rollback is impossible, the job halts
# Shows: after its checkpoint the job raises a count on a disk, and loses a worker. The count is raised twice, with status 0.
# Control: with /dev/null or a terminal in its place the job must go on, which is checked too.
needs_root; needs losetup
build job
truncate -s 4K "$dir/disk"
disk=$(losetup -f --show "$dir/disk") || unsure "needs a loop device"
trap 'losetup -d $disk' EXIT
attempt() {
  rm -rf begun go written end "$dir/job.d"
  "$ts" run --nodes 3 --job-dir "$dir/job.d" --checkpoint-every 1h -- "$dir/job" "$@" 2>"$dir/err" & local job=$!
  within 30 test -e begun && "$ts" checkpoint "$dir/job.d" && touch go && within 30 test -e written || unsure "it did not write"
  kill -9 "$("$ts" status "$dir/job.d" --json | python3 -c "import json,sys; print(json.load(sys.stdin)['nodes'][0]['pids'][-1])")"
  touch end; ends 40 $job || unsure "it did not end"
}
for harmless in /dev/null /dev/ptmx; do
  attempt $harmless; [ $status = 0 ] || bug "status $status with $harmless: $(cat "$dir/err")"
done
attempt "$disk" zero
[ $status = 125 ] && grep -q "has written to the device $disk" "$dir/err" || bug "status $status after a range was zeroed"
attempt "$disk"
count=$(od -An -N1 -tu1 "$disk" | xargs)
[ "$count:$status" = 1:125 ] && grep -q "has written to the device $disk" "$dir/err" && holds "it halted"
bug "status $status, and the count is $count"
