# Class: wrong-answer
# Needs: plain use
# Promise: `stop`, `as-linux`, `no-known-wrong`: putting `tessellate run --` in front of a command does not change the answer.
# Happens: A bash script at a terminal has `tessellate run -- tool >out.part`, then `mv out.part out`. Ctrl-C ends it natively. Here it goes on,
#   publishes 30 of 60 lines and gives 0. A loop over samples would go on to the next.
# Cause: bash ends after SIGINT only if its child has died of that signal. The launcher calls exit(130) (crates/tessellate/src/main.rs, `main`;
#   crates/overseer/src/lib.rs, `exit_unfinished`), which says that it has dealt with it. Read, and the control fits.
# Fix: After a stop by SIGINT, die of SIGINT: a shell still shows 130. The same for the wrapper of `--binary`, and where the program itself has died of SIGINT.
#   make and xargs also tell a death by a signal from an exit.
# Control: The program runs natively.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
needs python3; here=$lib/common build printed-halves
run="$ts run --nodes 2 --job-dir $dir/job --"; [ -z "${CONTROL:-}" ] || run=
cat >script <<END
$run $dir/printed-halves $dir/go 30 >out.part 2>$dir/err
mv out.part out
END
# A real terminal, at which Ctrl-C is typed.
python3 -c 'import os, pty, signal, sys, time
pid, terminal = pty.fork()
if pid == 0:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.execvp("bash", ["bash", "script"])
while not os.path.exists(sys.argv[1]): time.sleep(.05)
os.write(terminal, b"\3")
code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
sys.exit(code if code >= 0 else 128 - code)' "$dir/type" & script=$!
within 30 grep -q half "$dir/err" || unsure "the program did not start"
touch "$dir/type"; ends 30 $script || unsure "the script did not end"
cat "$dir/err"
[ ! -e out ] || bug "after Ctrl-C the script went on, published $(wc -l <out) of 60 lines, and gave $status"
holds "Ctrl-C ended the script, with $status"
