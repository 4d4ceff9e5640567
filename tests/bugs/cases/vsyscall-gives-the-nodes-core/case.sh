# Class: wrong answer
# Promise: docs/compatibility.md: "Every system call of the program is answered by Tessellate; none is passed through to a node's kernel"
# Shows: a thread pins itself to each core in turn and asks which it is on through the vsyscall page, as old static programs do. It is told a core of
#   the node's, and in the same way the node's time.
# Seen: at 13fc655 and 482b062. Control: the native run, which is checked first.
# Limit: 120
build job
"$dir/job" >/dev/null || unsure "this kernel has no vsyscall page"
[ "$(timeout 20 "$dir/job")" = '0' ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 --cores-per-node 1 -- "$dir/job")
status=$?
[ "$status:$found" = '0:0' ] && holds "it did as it does natively"
bug "status $status, and it was told a wrong core $found times"
