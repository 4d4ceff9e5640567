# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer"
# Shows: after its checkpoint the job signals a process outside it, once. A worker is lost. That process got the signal twice, with no warning, and the status was 0.
# Control: the job must go on if it has only asked whether the process lives, or if a checkpoint has followed the signal.
# A real-time signal never merges with another, and comes before one with a higher number.
python3 -c 'import signal as s
s.pthread_sigmask(s.SIG_BLOCK, [40, 41])
print("up", flush=True)
while True: print(s.sigwaitinfo([40, 41]).si_signo, flush=True)' >>../heard & other=$!
within 10 grep -q up ../heard || unsure "the other process did not start"

# try SIGNAL TARGET COMMAND: the command is run between the signal and the failure. Sets $status and $count.
try() {
  rm -rf "$dir/job" "$dir/err" ../go ../end; : >../heard
  script="echo one >&2; until [ -e ../go ]; do :; done; kill -$1 $2; echo two >&2; until [ -e ../end ]; do :; done"
  "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- bash -c "$script" >/dev/null 2>"$dir/err" & job=$!
  within 20 grep -q one "$dir/err" && checkpoint || unsure "no checkpoint"
  touch ../go; within 20 grep -q two "$dir/err" && $3 || unsure "no signal was sent"
  kill -9 "$(worker 1)"; within 30 eval 'gone $job || [ "$(status "s[\"state\"], s[\"recoveries\"]")" = "running 1" ]'
  touch ../end; ends 30 $job || unsure "it did not end"
  cat "$dir/err"
  kill -41 $other; within 10 grep -q 41 ../heard || unsure "the other process is deaf"
  count=$(grep -c 40 ../heard)
}
try 40 $other true
[ $count = 1 ] || bug "status $status, and one signal arrived $count times"
[ $status = 125 ] && grep -q "signal 40 to process $other" "$dir/err" || bug "status $status, and the signal was not named"
timeout 30 "$ts" resume --reset-connections "$dir/job" || bug "the remedy does not work"
within 10 eval '[ "$(grep -c 40 ../heard)" = 2 ]' || bug "the job did not send it again, as it was told that it could"
try 0 $other true; [ $status = 0 ] || bug "status $status, though no signal was sent"
try 40 $other checkpoint; [ "$status $count" = "0 1" ] || bug "status $status and $count signals, though a checkpoint followed"
holds "it arrived once"
