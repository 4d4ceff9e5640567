# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: an unmodified binary gives its native answer, and a use that cannot be honoured fails.
# Happens: The program limits its own memory, and gives up when it is refused more, as SAT solvers do. Here `setrlimit` only earns a warning, nothing is refused,
#   and the program prints what it would have with no limit, with status 0.
# Cause: crates/linux/src/process/resources.rs stores RLIMIT_AS and RLIMIT_DATA, and nothing counts against them.
# Control: The program sets no limit.
build solver
wanted=$("$dir/solver" ${CONTROL:+free}) || unsure "it fails natively"
got=$("$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/solver" ${CONTROL:+free})
status=$?
[ $status != 125 ] || holds "the job halted"
[ "$status:$got" = "0:$wanted" ] || bug "status $status and '$got', for '$wanted'"
holds "it gave its native answer"
