# Class: hang
# Promise: docs/promises.md, `NoHang`: "The job goes on or halts". A stuck disk may hold up checkpoints, but not the threads.
# Shows: one thread writes a log on a disk that sticks. Natively the others go on. Here the next checkpoint stops them all, and then waits
#   for that thread's call, or for what its node has yet to write, for as long as the disk is stuck.
# Seen: 1 of 1 before its fix. Control: the other thread runs until the checkpoint is asked for (part of this case).
# Limit: 200
needs_root; needs mkfs.ext4 unshare fsfreeze
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build logger
mkdir "$dir/logs"
truncate -s 256M "$dir/disk" && mkfs.ext4 -q "$dir/disk" && mount -o loop "$dir/disk" "$dir/logs" || unsure "cannot mount a loop device"
trap 'fsfreeze -u "$dir/logs"' EXIT
ticks() { grep -c tick "$dir/err"; }
goes_on() { local before=$(ticks); within "$1" eval '[ "$(ticks)" -gt $((before + 10)) ]'; }
for way in ${WAYS:-synced buffered}; do
  rm -f done; : >"$dir/err"
  "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/logger" "$dir/logs/$way" $way 2> >(cat >"$dir/err") & job=$!
  goes_on 30 || unsure "the program did not start"
  fsfreeze -f "$dir/logs" || unsure "cannot freeze the disk"
  goes_on 20 || unsure "the other thread stopped with no checkpoint"
  checkpoint &
  sleep 2
  goes_on 30 || bug "every thread has stood still for 30 s behind one thread's $way writes"
  fsfreeze -u "$dir/logs"
  wait $!
  checkpoint || bug "there was no checkpoint once the disk was back"
  touch done
  ends 30 $job && [ $status = 0 ] || bug "the job did not finish"
  awk '$1 != NR { exit 1 }' "$dir/logs/$way" || bug "the log has a wrong line"
done
holds "the other thread ran while the disk was stuck"
