# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a trap for a warning may take its own steps, and the script is ended before any other changes a file.
# Happens: A script ignores its run's status, and has a tidying trap with `cd DIR || exit` in it, or one that a sourced file defines. The run alone is
#   stopped, and no trap runs. The script makes its marker all the same. The next submission skips the run, and gives 0 with 30 of 60 lines.
# Cause: `parting` in guard/rehearsal/mod.rs grants the whole course if `Trap::may_exit`, which is true for any `exit` in the trap's text, or for
#   `is_elsewhere`. That holds even if the copy did not exit there, and went on with all the script's usual steps. Read, and confirmed by the control.
# Fix: Do not grant the steps with which the usual course begins, or grant a trap's only once its signal has been seen.
# Control: The trap has no `|| exit`.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/stopped.sh"
or='|| exit'; [ -z "${CONTROL:-}" ] || or=
for tidy in "tidy() { cd $PWD $or; rm -f scratch; }" "source $dir/library"; do
  [[ -z ${CONTROL:-} || $tidy != source* ]] || continue
  echo 'tidy() { rm -f scratch; }' >"$dir/library"
  first "$tidy\ntrap tidy EXIT TERM\nsample=a\nif [ ! -e \$sample.done ]; then RUN >draft; touch \$sample.done; fi\ncp draft out"
  again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
done
holds "no half of an output"
