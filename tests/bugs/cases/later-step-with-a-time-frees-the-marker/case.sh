# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a script that would end with 0 is ended before any step that a success would have led to as well.
# Happens: A script that looks at no status has `RUN; touch done`, and a later step has a word that is new each time: `$EPOCHREALTIME`, or
#   ksh's `$SECONDS`. The marker is made, and the next submission publishes 30 of 60 lines with 0. It is a REGRESSION.
# Cause: crates/hosts/src/guard/rehearsal/mod.rs:85: `shared` is only the common tail, so one step that differs by chance makes all before it `own`.
#   Read, and the control fits.
# Fix: Play the success twice, and ignore what differs between those. `$!`, `$BASHPID`, `$RANDOM` in a pipeline and zsh's `=(...)` do it too, and whole
#   seconds would by chance. Such a step is also never found among `later_steps`.
# Control: The word is fixed.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/stopped.sh"; needs ksh93
wrong=
for pair in 'bash $EPOCHREALTIME' 'ksh93 $SECONDS'; do
  shell=${pair% *} word=${pair#* }; [ -z "${CONTROL:-}" ] || word=1
  first "if [ ! -e done ]; then RUN >draft; touch done; fi\ncp draft out\n/bin/echo finished at $word"
  again; ! is_half out || wrong+=" $shell: $(wc -l <out)"
done
[ -z "$wrong" ] || bug "status 0, and of 60 lines:$wrong"
holds "no half of an output"
