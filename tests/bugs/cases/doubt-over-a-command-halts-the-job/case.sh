# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, `halt`: what a command that was let finish would have done is not guessed. The job halts, and --rerun-children goes on.
# Happens: A checkpoint lets a command finish. The program then sends it a signal that it would have caught, or asks for ten minutes after an end
#   that a timer might have brought. It was told of an ordinary end. `hasty.c` makes those minutes pass.
# Control: None: without a checkpoint there is no doubt.
needs /usr/bin/python3 timeout
seq 300000 >reads; build hasty -shared -fPIC; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, subprocess, sys, threading, time
way, gate, command = sys.argv[1:]
p = subprocess.Popen(command, shell=True, stdout=subprocess.PIPE)
os.read(p.stdout.fileno(), 1)
os.write(2, b"waiting\n")
while not os.path.exists(gate): time.sleep(.02)
threading.Thread(target=threading.Event().wait, daemon=True).start()
if way == "signal": os.kill(p.pid, 15)
while way == "poll" and p.poll() is None: time.sleep(.02)
print(p.wait())
END
halts() {
  LD_PRELOAD=$4 "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" $1 "$dir/go" "$2" >"$dir/out" 2>"$dir/err" & job=$!
  within 60 grep -q waiting "$dir/err" && within 30 checkpoint || unsure "no checkpoint"
  touch "$dir/go"; ends 60 $job || bug "$1: it does not end"
  [ $status = 125 ] && grep -q "$3.*--rerun-children" "$dir/err" || bug "$1: status $status with $(cat "$dir/out"): $(tail -n 1 "$dir/err")"
  LD_PRELOAD=$4 timeout 60 "$ts" resume "$dir/job" --rerun-children >>"$dir/out" && [ "$(cat "$dir/out")" = 0 ] || bug "$1: it does not go on"
  rm -rf "$dir"/{job,go,err}
}
halts signal "trap 'exit 3' TERM; cat reads; :" "has given up a command's output" ""
for way in poll wait; do halts $way "timeout 999 cat reads" "asks after the end of a command" "$dir/hasty"; done
holds "each halts, and goes on with --rerun-children"
