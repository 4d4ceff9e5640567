# Class: wrong-answer
# Needs: plain use
# Promise: `workflow`, `stop`: the engine's next run goes on with a stopped job.
# Happens: A program saves `out`, which its command names, again and again by a draft and a rename. make's group gets SIGTERM, and make deletes `out`.
#   The program runs on for a moment, and renames another draft to it. The next make says "up to date", with 0 and an unfinished output. Natively the program dies at once.
# Cause: crates/rollback/src/tracker/targets.rs, `note_written`, marks only a file that is written under the target's name, not one that is renamed to it. Read, and the control fits.
# Fix: Note a target in `has_renamed` too, and for `link`.
# Control: The program writes `out` itself.
# Repeats: 3 of 3 runs, of up to four stops each; the control holds in 3 of 3
needs make; build drafts
draft=draft; [ -z "${CONTROL:-}" ] || draft=out
printf 'out:\n\t%s run --nodes 2 --job-dir %s/job -- ../drafts $@ ../go %s\n' "$ts" "$dir" $draft >Makefile
for _ in 1 2 3 4; do
  rm -rf out ../go ../job
  setsid make >/dev/null & make=$!
  within 30 test -s out || unsure "the program did not start"
  launcher=$(status 's["launcher_pid"]')
  kill -TERM -$make; ends 30 $make && within 30 gone "$launcher" || unsure "it did not stop"
  touch ../go; make && [ "$(<out)" != whole ] && bug "status 0, and the output is: $(<out)"
done
holds "no unfinished target"
