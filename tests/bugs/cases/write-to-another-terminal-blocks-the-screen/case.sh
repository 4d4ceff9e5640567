# Class: hang
# Needs: plain use
# Promise: `as-linux`: the program gives its native answer. `no-hang`.
# Happens: At a terminal, one thread sends 400 KB to a serial line that echoes, and another shows on standard error what comes back. Natively that takes a
#   moment. Here it never ends: the sender waits for the line, which waits for the other thread, which waits for the sender.
# Cause: `is_ours` (crates/hostfs/src/terminal.rs:93) takes every terminal for that of standard error. So `write_part` (crates/origin/src/files/changes.rs)
#   holds the one floor while a write to another terminal waits. Read, and the control fits.
# Fix: Compare the terminals' devices, by `TIOCGDEV`.
# Control: Standard error is a file.
# Repeats: 3 of 3 runs; the control 0 of 2. Release 0.4.0 holds
needs script; build drive
python3 -c 'import os, tty
master, line = os.openpty()
tty.setraw(line)
print(os.ttyname(line), flush=True)
while True: os.write(master, os.read(master, 4096))' >../line &
within 10 test -s ../line || unsure "no terminal"
on_terminal() { timeout -s KILL 40 script -qec "$1" /dev/null </dev/null | tr -s x >../screen; grep -q ^done ../screen; }
on_terminal "'$dir/drive' $(cat ../line)" || unsure "it fails natively"
errors=; [ -z "${CONTROL:-}" ] || errors="2>../err"
on_terminal "echo \$\$ >../pid; exec '$ts' run --nodes 2 --memory-per-node 300M --job-dir '$dir/job' -- '$dir/drive' $(cat ../line) $errors" && holds "all came back"
kill -9 "$(cat ../pid)"
[ $SECONDS -ge 40 ] || unsure "the job failed: $(tail -n 2 ../screen)"
bug "it had not ended after 40 s"
