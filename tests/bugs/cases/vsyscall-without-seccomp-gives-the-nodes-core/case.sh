# Class: wrong answer
# Promise: docs/compatibility.md: "Every system call of the program is answered by Tessellate; none is passed through to a node's kernel"
# Shows: `vsyscall-gives-the-nodes-core`, on nodes that allow no seccomp filter.
# Control: that case, and the native run, which is checked first.
build job; build without
[ "$(timeout 20 "$dir/without" "$dir/job")" = 0 ] || unsure "needs a vsyscall page"
run() { timeout 60 "$dir/without" "$ts" run --nodes 2 --cores-per-node 1 -- "$@" 2>&1; }
build plain -static
run "$dir/plain" || bug "a program that does not use that page fails"
found=$(run "$dir/job")
case $?:$found in 0:*) ;; 125:*'uses the vsyscall page'*) holds "it halted, and said why" ;; *) unsure "the job failed" ;; esac
[ "$found" = 0 ] && holds "it did as it does natively"
bug "it was told a wrong core $found times"
