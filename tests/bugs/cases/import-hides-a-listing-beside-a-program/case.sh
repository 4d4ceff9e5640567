# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: import-hides-a-listing-under-pythonpath, where the listed directory holds a `.py` file or an executable one, or is the working directory.
needs /usr/bin/python3; . "$lib/twice/lib.sh"
mkdir samples; touch samples/fetch.py
echo 'import pathlib; p = pathlib.Path("samples").resolve(); assert p.exists() and p.is_dir(); all = list(p.iterdir()); import json; print(len(all))' >count.py
begin 'run /usr/bin/python3 -I count.py'; stop; touch samples/a.fq; refused samples/a.fq 1
holds "it was refused"
