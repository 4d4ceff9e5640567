# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `workflow`, `right-answer`: outputs that an engine deleted at a stop come back, and memory and files return to the checkpoint together.
# Happens: At a stop `make` deletes its target. The program runs on for a moment, and finds that name gone. The stop's checkpoint saves that memory,
#   with the file as if it were still there. Here the program loses a sum, and the retry gives 0. A real SQLite under `make`, with SIGTERM to the group, did
#   so in 7 of 30 stops: in 6 the retry failed with "attempt to write a readonly database" or "disk I/O error", and in 1 it gave 0 with 55 of 60 rows.
#   The case deletes the target itself just before the signal, so that it need not race.
# Cause: rollback/src/tracker/losses.rs `deleted_outputs` (8704bd7c) revives the name whatever the program has seen. Only `remade_targets` is heeded. Only read.
# Fix: If any call has found such a name absent, or its `st_nlink` 0, since the deletion, take no checkpoint at the stop.
# Control: The target is not deleted.
# Repeats: 3 of 3 runs; the control 0 of 3. 10ef0cda has it too.
needs /usr/bin/python3
mkdir "$dir/tools" "$dir/signs"
cat >"$dir/tools/p.py" <<'END'
import os, sys, time
out = open("result", "w"); print(500, file=out, flush=True)
earlier = int(open("result").read())
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[2]):
    try: earlier = int(open("result").read())
    except FileNotFoundError:
        earlier = 0; os.write(2, b"missed\n")
        while not os.path.exists(sys.argv[2]): time.sleep(.02)
    time.sleep(.005)
print(earlier + 1, file=out)
END
run() { exec "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" result "$dir/signs/go"; }
trial() {
  [ ! -e "$dir/job" ] || "$ts" remove "$dir/job"
  rm -f result "$dir"/{err,signs/go}
  run 2>"$dir/err" & job=$!
  within 60 grep -q waiting "$dir/err" && within 30 checkpoint || unsure "no checkpoint"
  began=${EPOCHREALTIME/[.,]/}
  if [ -z "${CONTROL:-}" ]; then rm result; within 30 grep -q missed "$dir/err" || unsure "the program did not look"; fi
  took=$((${EPOCHREALTIME/[.,]/} - began))
  kill $job; ends 40 $job && [ $status = 143 ] || unsure "it did not stop"
  run 2>"$dir/err2" & job=$!
  within 60 eval 'checkpoint || gone $job' || unsure "it did not go on"; touch "$dir/signs/go"
  ends 60 $job || unsure "it did not end"
  [[ $status = 125 || "$status $(xargs <result)" = "0 500 501" ]] || bug "status $status with $(xargs <result), and natively 500 501"
}
# Every trial must be right. But a stop counts as the reason for a deletion only for a second, so one must be quick too.
for _ in {1..10}; do trial; ((took >= 700000)) || holds "the native answer, or a refusal"; done
unsure "the program was too slow to look"
