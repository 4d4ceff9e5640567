# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: a Python script resolves a directory's name, checks that it is one, and lists it. A sample is added there, and the same command gives the old answer.
# Control: `resume` goes on after a new file in a directory that only the imports have listed (part of this case).
needs /usr/bin/python3; . "$lib/twice/lib.sh"
try() { begin "run $2"; stop; eval "$3"; again; [ "${outcome%%:*}" = $1 ] || bug "$outcome for $2, after \`$3\`"; }
mkdir samples one two; echo 'K = 21' >two/settings.py
echo 'import pathlib; p = pathlib.Path("samples").resolve(); assert p.exists() and p.is_dir(); print(len(list(p.iterdir())))' >count.py
try 125 '/usr/bin/python3 count.py' 'touch samples/a.fq'
echo 'import json, settings; print(settings.K)' >show.py
begin 'run PYTHONPATH=one:two /usr/bin/python3 show.py'; stop; touch notes one/notes two/notes; refused two/notes 21
holds "every listing counted"
