# Class: lost data
# Promise: docs/files-and-failures.md: what a file that the job only appends to loses "is kept as `tessellate-set-aside-*`".
# Shows: line-appended-by-holder-is-lost-on-other-file-systems, for a file that the job was given with `>>`. The other process
#   keeps it open, or opens it just then. A script that has it open too must not lose its later lines either.
# Limit: 120
needs_root; needs strace unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
mkdir disk; mount -t tmpfs results disk && cd disk || unsure "cannot mount"
program='echo a; echo one >&2; until [ -e ../go ]; do :; done; echo b; echo two >&2; until [ -e ../end ]; do :; done'

# Leaves a job that has written "b" since its checkpoint.
start() {
  rm -rf ./* ../go ../end "$dir/job"; : >"$dir/err"
  "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- bash -c "$program" >>results 2>"$dir/err" & job=$!
  within 30 grep -qx one "$dir/err" && checkpoint && touch ../go && within 30 grep -qx two "$dir/err" || unsure "the job did not start"
}
stop() { kill -9 $job; wait $job; touch ../end; : >"$dir/trace"; }
# With -D, strace is not the launcher's parent.
slowly=(strace -D -f -o "$dir/trace" -P "$PWD/results" -e trace=ftruncate -e inject=ftruncate:delay_enter=2s)
is_cutting() { grep -q "ftruncate(" "$dir/trace" || gone $job; }
check() {
  ends 60 $job && [ $status = 0 ] || bug "$1: status ${status:-}"
  [ "$(grep -v ^late results | xargs)" = "$2" ] || bug "$1: the file has $(xargs <results)"
  grep -rqx late . "$dir/job" || bug "$1: another's line is lost"
}

start; stop
mkfifo "$dir/now"; { echo open >"$dir/opened"; read -r <"$dir/now"; echo late; } >>results & holder=$!
within 10 test -s "$dir/opened"
"${slowly[@]}" "$ts" resume "$dir/job" >>results & job=$!
within 60 is_cutting; echo >"$dir/now"; wait $holder
check "it is held open" "a b"

start; stop
{ "${slowly[@]}" "$ts" resume "$dir/job" && echo next; } >>results & job=$!
within 60 is_cutting; echo late >>results
check "it is opened just then" "a b next"

start; stop
exec 5>>results
{ "$ts" resume "$dir/job"; refused=$?; } >>results 2>"$dir/err" 5>&-
[ $refused = 125 ] && grep -q "another process has it open" "$dir/err" || bug "a script and another have it open: status $refused"
echo late >&5; exec 5>&-
{ "$ts" resume "$dir/job" && echo next; } >>results & job=$!
check "once it is closed" "a b next"

# A recovery in the launcher that wrote it, with nobody else there, and with a reader.
for reader in : "exec 5<results"; do
  start; inode=$(stat -c %i results); echo late >>results; eval "$reader"
  kill -9 "$(worker 1)"; within 30 eval 'sed "1,/lost node/d" "$dir/err" | grep -qx two'; touch ../end
  check "a recovery after '$reader'" "a b"
  [ "$reader" != : ] || [ "$(stat -c %i results)" = "$inode" ] || bug "the file lost its inode, though nobody else had it open"
done
holds "nobody's lines were lost"
