# Class: lost data
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: an adoption is refused half way through one blocking `sendmmsg`, which returns a short count. A second is refused further on.
#   Control: with no adoption (part of this case) all of it is sent.
# Limit: 90
build job
touch go1 go2; "$dir/job" 64 | cat; [ ${PIPESTATUS[0]} = 0 ] || unsure "the control failed"
refuse() { "$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ] || unsure "it was not refused"; }
for messages in 1 64; do
  rm -f go1 go2 read out
  "$dir/job" $messages >>out & pid=$!
  within 20 grep -q '^307 ' /proc/$pid/syscall || unsure "it does not wait in sendmmsg"
  refuse; touch go1
  within 20 test -e read || unsure "the peer did not read"
  gone $pid || refuse
  touch go2
  ends 20 $pid && within 20 grep -q peer out || unsure "it did not end"
  [ $status = 0 ] && grep -q agrees out || bug $(cat out)
done
holds "all of it was sent"
