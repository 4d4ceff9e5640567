# Class: wrong-answer
# Shows: the limit `adopt-cuts-a-copy-of-zeroes-short` with Linux alone. SIGSTOP and SIGCONT stand in the place of `adopt`.
# Control: with no stop every copy is whole.
# Limit: 120
needs unshare
# shellcheck disable=SC2016
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../adopt-cuts-a-copy-of-zeroes-short
build job
mkdir files
mount -t tmpfs tmpfs files || unsure "cannot mount a file system"
head -c 16M /dev/zero >files/file
start() { rm -f go started; "$dir/job" >out & pid=$!; within 20 test -e started || unsure "it did not start"; }
start; sleep 1; touch go; ends 30 $pid && [ "$status" = 0 ] || unsure "the control failed"
start
# It spends most of its time in that call.
for _ in {1..200}; do
  [ ! -s out ] && kill -STOP $pid && sleep .02 && kill -CONT $pid && sleep .02 || break
done
touch go; ends 30 $pid || unsure "it did not end"
[ "$status" = 1 ] || bug "every copy was whole, so the limit is ours"
holds "natively too: $(cat out)"
