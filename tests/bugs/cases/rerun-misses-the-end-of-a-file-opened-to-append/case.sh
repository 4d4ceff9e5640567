# Class: wrong-answer
# Needs: plain use
# Promise: `held-to`: the same command is refused on any difference that the job saw.
# Happens: The program learns a file's length by opening it to append and asking for the offset. That changes during a stop. The same command gives the old answer, with status 0. With `stat` it is refused.
# Control: CONTROL=1 changes nothing.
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
trial 'seq $V >in' 'f = open("in", "a"); x = f.tell(); f.close()' 'print(x)'
[ -z "$wrong" ] || bug "$wrong"
holds "the native answers, or refusals"
