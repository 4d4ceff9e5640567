# again CODE CHANGE: Python runs CODE, which sets `answer`, and is stopped. After CHANGE, the same command must be refused or give the native answer.
again() {
  needs /usr/bin/python3; mkdir "$dir"/{tools,signs}
  printf '%s\n' 'import os, subprocess, time' "$1" 'os.write(2, b"waiting\n")' "while not os.path.exists('$dir/signs/go'): time.sleep(.02)" 'print(answer)' >"$dir/tools/p.py"
  local program=(/usr/bin/python3 "$dir/tools/p.py") run=("$ts" run --nodes 2 --job-dir "$dir/job" --)
  "${run[@]}" "${program[@]}" >"$dir/out" 2>>"$dir/err" & local job=$!
  within 30 grep -q waiting "$dir/err" && within 20 checkpoint && kill $job && ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
  [ -n "${CONTROL:-}" ] || eval "$2"
  touch "$dir/signs/go"; "${run[@]}" "${program[@]}" >"$dir/out"; status=$?
  [ $status != 125 ] || [ -n "${CONTROL:-}" ] || holds "refused"
  [ $status = 0 ] || unsure "the same command gave $status"
  local native; native=$("${program[@]}")
  [ "$(cat "$dir/out")" = "$native" ] || bug "status 0 with $(cat "$dir/out"), where Linux gives $native"
  holds "the native answer"
}
