# Class: wrong-answer
# Promise: `as-linux`: after `setsid`, a signal for the program's group reaches nobody outside it.
# Happens: The program calls `setsid`, and runs a command that signals its own group. The script that started the job gets that signal.
# Cause: To the kernel the command stays in the launcher's group, and its `kill 0` was left to the kernel.
# Control: The native run, which is checked first.
needs setsid
build job
script='trap "echo script" WINCH; "$@"; echo "status $?"'
native=$(setsid -w bash -c "$script" - "$dir/job" | xargs)
[ "$native" = "command program status 0" ] || unsure "natively: $native"
said=$(timeout 60 setsid -w bash -c "$script" - "$ts" run -n 2 -- "$dir/job" | xargs)
[ "$said" = "$native" ] && holds "the signal stayed in the program's group"
bug "it reached: $said"
