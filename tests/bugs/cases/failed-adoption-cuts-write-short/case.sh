# Class: lost data
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: threads are half way through write, writev, send, sendmsg, sendfile and MSG_WAITALL, on pipes, a terminal and sockets. An adoption is
#   refused, and another is killed. Each call returned a short count. They must all finish, natively or after a third adoption.
# Limit: 150
build job -lutil
printf '#!/bin/sh\ntouch "%s/asked"; exec cat >/dev/null\n' "$PWD" >ssh; chmod +x ssh
printf '%s address=127.0.0.1 machine=%s slots=1\n' a a b b >hosts
for ending in native adopted; do
  rm -f go? started adoptable asked ended out; touch go1
  "$dir/job" >>out & pid=$!
  within 20 test -e started || unsure "it did not start"
  sleep .5
  "$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ] || unsure "it was not refused"
  touch go2
  within 20 test -e adoptable || { touch go3 ended; bug "after a refusal: $(cat out)"; }
  "$ts" adopt $pid --hostfile hosts --ssh "$PWD/ssh" --job-dir "killed-$ending" & adopt=$!
  within 20 test -e asked; kill -9 $adopt; wait $adopt
  if [ $ending = adopted ]; then
    "$ts" adopt $pid -n 2 --job-dir job.d 2>said &
    within 40 grep -q adopted said || { touch go3 ended; bug "it was not adopted: $(cat said out)"; }
  fi
  touch go3
  ends 40 $pid && [ $status = 0 ] && within 20 eval '[ "$(grep -c agrees out)" = 9 ]'; whole=$?
  touch ended; sleep .2
  [ $whole = 0 ] || bug "$ending, status $status: $(cat out)"
done
holds "every call moved all of its bytes"
