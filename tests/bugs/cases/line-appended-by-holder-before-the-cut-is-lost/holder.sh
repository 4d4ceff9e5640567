# Appends a line through an old descriptor, while each call that could shorten the file is held up.
. "$here/steps.sh"
begin 'append results a' 'say one' 'await ../go' 'append results b' 'say two' 'await ../end'
said two
kill_launcher
touch ../end "$dir/trace"
exec 5>>results
strace -f -o "$dir/trace" -P "$PWD/results" -e trace=ftruncate,fallocate -e inject=ftruncate:delay_enter=3s -e inject=fallocate:delay_enter=1s \
  "$ts" resume "$dir/job" >/dev/null 5>&- & job=$!
lines=0
append_in_time() {
  while [ $lines -lt "$(grep -c 'ftruncate(\|COLLAPSE' "$dir/trace")" ]; do echo late$((++lines)) >&5; done
  gone $job
}
within 60 append_in_time && wait $job || unsure "it did not end"
[ $lines -gt 0 ] || unsure "the file was not cut"
[ "$(grep -v ^late results | xargs)" = "a b" ] || bug "the file has $(xargs <results)"
for ((line = 1; line <= lines; line++)); do grep -rqx late$line . || bug "another's line is lost"; done
holds "nobody's lines were lost"
