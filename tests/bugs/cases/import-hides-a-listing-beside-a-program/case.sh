# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: import-hides-a-listing-under-pythonpath, where the listed directory holds a `.py` file or an executable one, or is the working directory.
# Cause: Python makes the very same calls when it searches its script's directory and goes on to the next (crates/origin/src/files/python.rs).
# Tried: telling the two apart by what the directory holds, which mends the other cases. Counting every listing would refuse a job for any new file beside its script.
needs /usr/bin/python3; . "$lib/twice/lib.sh"
mkdir samples; touch samples/fetch.py
echo 'import pathlib; p = pathlib.Path("samples").resolve(); assert p.exists() and p.is_dir(); all = list(p.iterdir()); import json; print(len(all))' >count.py
begin 'run /usr/bin/python3 -I count.py'; stop; touch samples/a.fq; again
[ "${outcome%%:*}" = 125 ] || bug "$outcome, after a sample was added"
holds "it was refused"
