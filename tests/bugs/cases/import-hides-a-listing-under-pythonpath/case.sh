# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: import-hides-a-scripts-listing, where the script's own directory is on $PYTHONPATH too, or is kept off the path by -I.
needs /usr/bin/python3; . "$lib/twice/lib.sh"
mkdir samples
echo 'import pathlib; p = pathlib.Path("samples").resolve(); assert p.exists() and p.is_dir(); all = list(p.iterdir()); import json; print(len(all))' >count.py
for python in 'PYTHONPATH=. /usr/bin/python3' '/usr/bin/python3 -I'; do
  begin "run $python count.py"; stop; mktemp samples/XXXX.fq; again
  [ "${outcome%%:*}" = 125 ] || bug "$outcome with $python, after a sample was added"
done
holds "each was refused"
