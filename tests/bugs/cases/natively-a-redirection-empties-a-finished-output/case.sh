# Class: lost-data
# Promise: none of ours. It runs no Tessellate, and holds when Linux alone does what `resume-empties-an-output-at-the-last-instant` shows.
# Shows: a program has written its whole output, and is killed in its very last call. Its caller sees a failure, and gives a second command with `>`.
#   That command finds the file empty when it starts, so it cannot bring the output back.
# Control: with `>>`, the output stays.
needs strace
here=$here/../launcher-lost-at-the-end-exits-0-without-output build finale
"$dir/finale" expected / >expected-out
strace -o /dev/null -e trace=exit_group -e inject=exit_group:signal=KILL "$dir/finale" result / >out; status=$?
[ $status = 137 ] && cmp out expected-out || unsure "the program was not killed after its last write: status $status"
sh -c 'stat -c %s out >&2' >>out 2>kept
[ "$(cat kept)" = 200000 ] || unsure "the output did not stay with >>"
sh -c 'stat -c %s out >&2' >out 2>found
[ "$(cat found)" = 0 ] || bug "natively the second command finds $(cat found) bytes"
holds "natively too, the output is gone before the second command starts"
