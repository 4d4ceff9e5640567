# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`.
# Happens: After its checkpoint a job writes and closes a file, and another process opens it to read. A node is lost, and the job makes the file anew, and later adds to it.
#   The reader misses that, and the job ends with status 0. The reader of a file that the job leaves as it was must keep all of it, and cost the job nothing.
# Control: No node is lost.
. "$here/turns.sh"
begin 'meet one' 'write done whole' 'meet two' 'meet three'
save_at one; pass one; at two
exec 5<'done'
[ -n "${CONTROL:-}" ] || kill_worker
pass two; at three
[ "$(cat <&5)" = whole ] || bug "the reader of a finished file has lost it"
pass three; succeeds

rm -rf ../signs/* ../job
begin 'meet one' 'write out one' 'meet two' 'append out two'
save_at one; pass one; at two
exec 5<out
[ -n "${CONTROL:-}" ] || kill_worker
pass two; ends 40 $job || unsure "the job did not end"
if [ $status = 0 ]; then
  [ "$(xargs <&5)" = 'one two' ] || bug "status 0, and the reader got only a part"
  holds "the reader got all of it"
fi
[ $status = 125 ] && grep -q "process $$ has .*tessellate resume" "$dir/err" || unsure "status $status: $(cat "$dir/err")"
exec 5<&-; resume; succeeds
[ "$(xargs <out)" = 'one two' ] || bug "after the halt the file has $(xargs <out)"
holds "the job halted, named the reader, and went on"
