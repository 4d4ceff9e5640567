# Class: wrong-answer
# Needs: an ordinary fault
# Promise: a failure may cost time, but never a right answer.
# Happens: A job with no --job-dir writes in place a file that is older than itself, and loses a node. The blocks that go back are copied beside the file, and `cat out/*` takes them in.
# Control: No node is lost.
. "$here/turns.sh"
mkdir out ../tmp; echo old >out/table
TMPDIR=$dir/tmp "$ts" run --nodes 2 --checkpoint-every 1000h -- "$dir/turns" 'edit out/table new' 'meet one' 2>"$dir/err" & job=$!
at one
if [ -z "${CONTROL:-}" ]; then
  kill -9 "$(pgrep -P $job -f local-node | tail -n 1)" && within 30 grep -q 'blocks that go back' "$dir/err" || unsure "nothing was set aside: $(cat "$dir/err")"
fi
pass one; finish
[ "$(cat out/*)" = new ] || bug "out/* is $(echo out/*)"
holds "the results are as they are natively"
