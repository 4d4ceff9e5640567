# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: standard error is written at once, repeats nothing, and lacks nothing.
# Happens: As `standard-error-repeats-on-a-pipe`, on a socket too, with lines that come in pieces, from many threads or by sendfile. A line that the
#   program means to say 901 times must be there 901 times. A progress bar that begins like an undone line must appear, and so must the last words.
# Control: No worker is killed.
needs python3; build sayer; echo sent >sent
has() { grep -qx "$1" "$dir/err"; }
for kind in pipe socket; do
  rm -rf "$dir"/{job,go,more,end}; : >"$dir/err"
  python3 -c 'import os, socket, subprocess, sys
ours, theirs = os.pipe() if sys.argv[1] == "pipe" else [it.detach() for it in socket.socketpair()]
job = subprocess.Popen(sys.argv[2:], stdout=subprocess.DEVNULL, stderr=theirs)
os.close(theirs)
while data := os.read(ours, 65536): os.write(1, data)
sys.exit(job.wait())' $kind "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/sayer" >"$dir/err" & job=$!
  within 40 has ready && checkpoint && touch ../go && within 40 has said || unsure "it did not get there: $(tail -n 3 "$dir/err")"
  if [ -z "${CONTROL:-}" ]; then
    kill -9 "$(worker 1)"
    within 30 eval '[ "$(status "s[\"state\"], s[\"recoveries\"]")" = "running 1" ]' || unsure "no recovery"
  fi
  touch ../more
  within 40 has 'bar: \.' || bug "on a $kind, the progress bar does not appear"
  touch ../end
  ends 40 $job && [ $status = 0 ] || unsure "the job did not end with 0"
  for pair in 'reads=100:1' 'too short:901' sent:1 said:1 last:1 'total :1'; do
    count=$(grep -cx "${pair%:*}" "$dir/err")
    [ "$count" = "${pair#*:}" ] || bug "status 0, and the $kind has '${pair%:*}' $count times, not ${pair#*:}"
  done
done
holds "each line is there as often as the program meant"
