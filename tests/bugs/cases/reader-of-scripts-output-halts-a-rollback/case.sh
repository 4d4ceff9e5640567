# Class: lost job
# Promise: the loss of a node costs only time, and nobody's lines are lost
# Shows: `script >>out`, with `tail -f out` or `2>>out`. A rollback halts the job if it must empty that file, or if the file is on tmpfs.
# Limit: 180
needs_root; needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
mkdir disk memory; mount -t tmpfs out memory || unsure "cannot mount"
# Its output may be held, so it makes a name at each place.
program='echo a; : >../one; until [ -e ../go ]; do :; done; echo b; : >../two; until [ -e ../end ]; do :; done; echo c'
step() { "$ts" "$@" & echo $! >"$dir/pid"; wait $! 2>/dev/null && echo next; }

# start ERRORS COMMAND: leaves a job that has written "b" since the command, and a reader.
start() {
  exec 5<&-; rm -rf ./* ../{one,two,go,end} "$dir/job"; : >out; exec 5<out; inode=$(stat -c %i out)
  step run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- bash -c "$program" >>out 2>>"$1" 5<&- & job=$!
  within 30 test -e ../one && $2 && touch ../go && within 30 test -e ../two || unsure "the job did not start"
}
check() {
  ends 60 $job && [ $status = 0 ] || bug "$1: status ${status:-}"
  [ "$(grep -ve ^late -e ^tessellate: "${2:-out}" | xargs)" = "a b c ${3-next}" ] || bug "$1: the file has $(xargs -0 <"${2:-out}")"
}

for way in "disk out :" "disk ../err :" "memory out checkpoint"; do
  read -r place errors first <<<"$way"; cd "$dir/cwd/$place"
  start $errors $first; echo late >>out
  kill -9 "$(worker 1)"; within 30 eval 'gone $job || [ "$(status "s[\"recoveries\"]")" = 1 ]'; touch ../end
  check "$way"
  [ "$(stat -c %i out)" = "$inode" ] || bug "$way: the reader has lost the file"
  grep -rqx late . "$dir/job" || bug "$way: another's line is lost"
done

# However the job goes on, the file has all of its output, once.
stop() { start ../err checkpoint; kill "$(cat "$dir/pid")"; wait $job; touch ../end; }
stop; step resume "$dir/job" >>out & job=$!; check "resume >>"
stop; step resume "$dir/job" >out & job=$!; check "resume >"
stop; step resume "$dir/job" >other & job=$!; check "resume into another file" other
stop; { "$ts" resume "$dir/job" && echo next >>out; } & job=$!; check "resume into a pipe"
! "$ts" resume "$dir/job" >out || bug "an emptied file passes for a finished job's result"
holds "each job went on, and its output is whole"
