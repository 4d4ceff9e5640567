# Class: wrong answer
# Promise: as on Linux
# Shows: a command opens /proc/$PPID/fd/0, 1 or 2, or /proc/$PPID/cwd, after the program has changed them, and gets what the program began with.
# Control: the native run.
# Limit: 90
cat >job.sh <<'END'
say() { sh -c "echo $1 >>/proc/\$PPID/$2" </dev/null; }
say first fd/1
sh -c 'cat /proc/$PPID/fd/0' </dev/null
mkdir below && cd below && echo new input >in
exec <in >>out 2>>err
say output fd/1; say error fd/2; say here cwd/made
sh -c 'cat /proc/$PPID/fd/0'
exec <&-
sh -c 'test -e /proc/$PPID/fd/0 || echo closed'
true
END
# try NAME LAUNCHER...
try() {
  mkdir "$1"
  (cd "$1" && echo old input | timeout 40 "${@:2}" bash ../job.sh 2>"../$1.err" | cat >first)
}
try native env
[ "$(cat native/below/{out,err,made} | xargs)" = "output new input closed error here" ] || unsure "the native run failed"
try untraced "$ts" run -n 1 --
try traced "$ts" run -n 2 --job-dir "$dir/job" --
for it in untraced traced; do diff -r native $it || bug "the $it command's bytes went astray"; done
holds "every name led where the program's does"
