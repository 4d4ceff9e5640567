# Class: lost job
# Promise: as on Linux, where a command can send its parent any signal
# Shows: a command sends the program SIGXFSZ, which it handles. The launcher dies of it. SIGTSTP, SIGTTIN and SIGTTOU stop the launcher instead,
#   and SIGSEGV, SIGBUS and SIGRTMAX are lost.
# Cause: the program's pid is the launcher's, which takes signals by blocking them (crates/launcher/src/signals.rs). These it cannot block: that changes
#   what its own reads, writes, faults and alarms do.
# Tried: five others could be blocked, and are. These would each need a handler that tells a command's signal from the kernel's, which was not built.
# Limit: 60
said=$(timeout 30 "$ts" run -n 1 -- bash -c 'trap "echo got" XFSZ; sh -c "kill -XFSZ $$"; true'); status=$?
[ "$status $said" = "0 got" ] && holds "the program got it"
bug "status $status: $said"
