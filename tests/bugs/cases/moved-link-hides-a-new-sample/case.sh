# Class: wrong-answer
# Needs: plain use
# Promise: `changed-input`, and launching.md: an input that the job has moved or removed is refused if it is staged again with other bytes.
# Happens: A script links its sample into an inbox. The program takes it from there by `rename`, and is stopped. The script is given
#   again, and links another sample. It should be refused, as it is with `cp`. It gives 0 and the first sample's answer.
#   With the same sample the new link stays in the inbox, where Linux leaves none.
# Cause: restore/restaged.rs:24 keeps only moves of `Entry::File`, and `is_as_staged` knows no links. The freed name is not held to be absent. Read only.
# Fix: As for relinked-sample-gets-the-old-ones-answer.
# Control: The script stages by `cp`.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/turns.sh"
mkdir inbox taken; echo 11 >../first; echo 22 >../second
stage() { if [ -z "${CONTROL:-}" ]; then ln -sf "$dir/$1" inbox/sample; else cp "../$1" inbox/sample; fi; }
stage first
begin "mv inbox/sample taken/sample" "meet a" "load taken/sample" print
at a; stop
pass a; stage second; run; finish
[ "$(cat "$dir/out")" = 22 ] || bug "status 0 with $(cat "$dir/out"), where Linux gives 22"
holds "the native answer"
