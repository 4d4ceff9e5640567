# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `open-readers`, after a recovery the reader of a file that the job has made, and is still writing, gets the right bytes; `only-time`.
# Happens: On a local disk, a job makes a file after its checkpoint, and another process opens it to read. A worker is killed. The job ends with status 0
#   and no warning, and the reader has a part of the lines and a clean end. That is so if the name has had another file since the checkpoint, as when
#   each part is written to `tmp` and renamed, or a log is rotated. So it is if the job has renamed the file and goes on writing it.
# Cause: crates/rollback/src/restore/readers.rs `keep_for_readers` keeps a file for its readers by its name alone. So it gives up at line 29 if the name
#   had a file at the checkpoint, at line 33 if the file was renamed, and at line 55 if it `has_namesake`. The file is then removed in silence, though
#   the reader can be seen. Only read.
# Fix: Keep the file by its name and by how many files the job had made under that name since the checkpoint. Where that cannot be told, halt for a
#   reader that can be seen, as `Awaited::check_readers` does for a closed file.
# Control: No worker is killed. `recovery-parts-a-new-file-from-its-reader` has the kill without the earlier file, and holds.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/turns.sh"
short=
for how in renamed deleted rotated moved; do
  rm -rf ../signs/* ../job tmp first final; name=tmp early=() before=() middle=()
  case $how in
    renamed) before=('write tmp earlier' 'mv tmp first') ;;
    deleted) before=('write tmp earlier' 'rm tmp') ;;
    rotated) early=('write tmp earlier') before=('mv tmp first') ;;
    moved) name=final middle=('mv tmp final') ;;
  esac
  begin "${early[@]}" 'meet one' "${before[@]}" 'open tmp w' 'put one' "${middle[@]}" 'meet two' 'put two' close
  save_at one; pass one; at two
  exec 5<$name; rm ../signs/one
  [ -n "${CONTROL:-}" ] || kill_worker
  pass one two
  ends 40 $job || unsure "the job did not end: $(cat "$dir/err")"
  case $status in
    0) [ "$(xargs <&5)" = 'one two' ] || short+=" $how" ;;
    125) bug "$how: the job halted: $(tail -n 1 "$dir/err")" ;;
    *) unsure "status $status" ;;
  esac
  exec 5<&-
done
[ -z "$short" ] || bug "status 0, and the reader got only a part:$short"
holds "each reader got all of it"
