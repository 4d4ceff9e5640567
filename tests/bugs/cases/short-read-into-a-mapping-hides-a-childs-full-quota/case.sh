# Class: wrong-answer
# Needs: a rare fault or timing (a nearly full quota, a child that reads into a mapping of its output, and a program that ignores its status)
# Promise: `child-files`, `no-known-wrong`; child-rules.md: if a call of the child's finds no room beside the job's data, the job halts.
# Happens: A checkpoint takes 16 of 50 MiB. A child maps its output of 46 MiB, and fills that by one `read`, or by `readv` in a loop. Natively that fits.
#   Here the `read` comes short, or the `readv` gives EFAULT. The child clears up and fails. The job gives 0, with no result.
# Control: The job's directory is on another disk.
# Repeats: 6 of 7 runs; the control holds in 2 of 2
. "$lib/common/childs-quota.sh"
build copier
cd "$dir/server" || unsure "no disk"
head -c 46M /dev/urandom >"$dir/source"
# The watch on the disk may see it full, as it never would with a quota. So each is tried a few times.
for how in ${HOW:-read readv read readv read readv read readv}; do
  command="copier $how $dir/source && echo done >result; rm out"
  rm -rf job; sh -c "$command"; rm result || unsure "it fails natively"
  place=job; [ -z "${CONTROL:-}" ] || place=$dir/job
  rm -rf "$dir/gate" "$dir/waiting" job; : >input
  "$ts" run --nodes 2 --job-dir "$place" --checkpoint-every 1000h -- filler parent "$dir" 8 "$command" & job=$!
  within 30 test -e "$dir/waiting" && "$ts" checkpoint "$place" || unsure "no checkpoint"
  touch "$dir/gate"
  ends 40 $job || bug "the job hangs"
  [ $status = 125 ] || rm result || bug "status $status, though the child's $how found no room, and there is no result"
done
holds "the job halted, or had its result"
