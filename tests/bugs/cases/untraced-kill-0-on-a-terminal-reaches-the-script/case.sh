# Class: wrong-answer
# Promise: `as-linux`: after `setsid`, a signal for the program's group reaches nobody outside it.
# Happens: A script that has a terminal starts the job. The program calls `setsid`, and a command that is not traced signals its own group. The script gets that signal.
# Cause: With a terminal, commands stay in the launcher's group, since no other could read it.
# Control: The native run, which is checked first.
needs script
build job
echo 'trap "echo script" WINCH; "$@" "$(kill -l WINCH)"; echo "status $?"' >"$dir/script"
said() { timeout 60 script -qec "bash $dir/script $* 2>$dir/err" /dev/null | tr -d '\r' | xargs; }
native=$(said "$dir/job")
[ "$native" = "same group command program status 0" ] || unsure "natively: $native"
ours=$(said "$ts" run -n 2 -- "$dir/job")
[[ $ours != *script* ]] || bug "it reached: $ours"
if [[ $ours = *"status 125" ]] && grep -q "with no terminal" "$dir/err"; then
  ours=$(timeout 60 setsid -w bash "$dir/script" "$ts" run -n 2 -- "$dir/job" | xargs)
  [ "$ours" = "$native" ] || bug "with no terminal it said: $ours"
  holds "the job halted, and goes on with no terminal"
fi
[ "$ours" = "$native" ] || unsure "it said: $ours"
holds "the signal stayed in the program's group"
