# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `changed-input`, `same-command`: no job goes on with other input. One that the job has rewritten must have its first bytes, or those that the job left.
# Happens: The script stages a sample as `in`. The tool patches it, or moves it to `in.bak` and begins a new one, and reads it only after a stop. The script is
#   given again with another sample. The job sets that aside, with a warning, and gives the first sample's answer with status 0.
# Cause: identity's `used_up` has only what was read before it was changed, so check.rs `check_used_up` passes. Only read.
# Fix: Note the first version of any older file whose bytes the job keeps, and refuse a third version.
# Control: The same sample is staged again.
# Repeats: 3 of 3 runs; the control 0 of 3.
needs /usr/bin/python3
mkdir "$dir/tools" "$dir/signs"
# trial STAGE BEFORE AFTER: the script stages sample $V, and the program does those on either side of a stop.
trial() {
  local stage=$1 sample=2 native; [ -z "${CONTROL:-}" ] || sample=1
  cd "$(mktemp -d -p "$dir")"; rm -rf "$dir/job" "$dir/signs/go" "$dir/err"
  printf 'import os, time\n%s\nos.write(2, b"waiting\\n")\nwhile not os.path.exists("%s"): time.sleep(.02)\n%s\n' "$2" "$dir/signs/go" "$3" >"$dir/tools/p.py"
  script() {
    V=$1; eval "$stage" || exit
    exec "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" >"$dir/out"
  }
  script 1 2>"$dir/err" & job=$!
  within 60 grep -q waiting "$dir/err" || unsure "it did not start"
  kill $job; ends 40 $job && [ $status = 143 ] || unsure "it did not stop"
  touch "$dir/signs/go"; script $sample & job=$!
  ends 60 $job || unsure "it did not end"
  [ $status != 125 ] || { "$ts" remove "$dir/job"; return; }
  native=$(cd "$(mktemp -d -p "$dir")"; V=$sample; eval "$stage"; /usr/bin/python3 "$dir/tools/p.py") || unsure "it fails natively"
  [ "$status $(cat "$dir/out")" = "0 $native" ] || wrong+="$2: status $status with $(cat "$dir/out") for $native. "
}
wrong=
trial 'rm -f in; echo "x sample $V" >in' 'f = open("in", "r+b", 0); f.write(b"y")' 'print(f.read(9))'
trial 'echo "sample $V" >in' 'os.rename("in", "in.bak"); open("in", "w").close()' 'print(open("in.bak").read(8))'
[ -z "$wrong" ] || bug "$wrong"
holds "the native answers, or refusals"
