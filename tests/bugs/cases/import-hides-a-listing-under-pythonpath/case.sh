# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: import-hides-a-scripts-listing, where the script's own directory is on $PYTHONPATH too, or is kept off the path by -I.
# Cause: the import then starts in a directory that Python knew at its start, just as a search goes on after its own listing (crates/origin/src/files/python.rs).
# Tried: the other scripts are told apart by that. Counting every listing would refuse a job for any new file beside its script.
needs /usr/bin/python3; . "$lib/twice/lib.sh"
mkdir samples
echo 'import pathlib; p = pathlib.Path("samples").resolve(); assert p.exists() and p.is_dir(); all = list(p.iterdir()); import json; print(len(all))' >count.py
for python in 'PYTHONPATH=. /usr/bin/python3' '/usr/bin/python3 -I'; do
  begin "run $python count.py"; stop; mktemp samples/XXXX.fq; again
  [ "${outcome%%:*}" = 125 ] || bug "$outcome with $python, after a sample was added"
done
holds "each was refused"
