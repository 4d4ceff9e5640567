# Class: wrong-answer
# Promise: `as-linux`: after `setsid`, a signal for the program's group reaches nobody outside it.
# Happens: The program calls `setsid`, and runs a command that is not traced, and that signals its own group. The script that started the job gets that signal.
# Cause: To the kernel the command stays in the launcher's group, and only a tracer could take its `kill 0`.
# Control: The native run, which is checked first.
needs setsid
build job
script='trap "echo script" WINCH; "$@"; echo "status $?"'
native=$(setsid -w bash -c "$script" - "$dir/job" "$(kill -l WINCH)" | xargs)
[ "$native" = "same group command program status 0" ] || unsure "natively: $native"
said=$(timeout 60 setsid -w bash -c "$script" - "$ts" run -n 2 -- "$dir/job" "$(kill -l WINCH)" | xargs)
[ "$said" = "$native" ] || bug "it reached: $said"
# That one cannot be passed on.
said=$(timeout 60 setsid -w bash -c "$script" - "$ts" run -n 2 -- "$dir/job" 9 2>"$dir/err" | xargs)
[[ $said = *"status 125" ]] && grep -q "SIGKILL has been sent" "$dir/err" || bug "after SIGKILL: $said"
holds "the signal stayed in the program's group"
