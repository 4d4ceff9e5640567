# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: A script from elsewhere lists a directory that holds some .py file, or imports a module that was compiled before. A sample is added or the module
#   is edited, and the same command gives the old answer.
# Control: with no change it goes on, and `resume` does after a new file that only an import has seen (part of this case).
needs /usr/bin/python3; . "$lib/twice/lib.sh"
unset PYTHONDONTWRITEBYTECODE
try() { begin "run touch -d yesterday . && /usr/bin/python3 $2"; stop; eval "$3"; again; [ "${outcome%%:*}" = $1 ] || bug "$outcome for $2, after \`$3\`"; }
echo 'K = 21' >settings.py
echo 'import glob; print(len(glob.glob("*.fq")))' >../count.py
try 125 ../count.py 'touch a.fq'
echo 'import settings; print(settings.K)' >show.py; /usr/bin/python3 show.py
try 125 show.py 'echo "K = 31" >settings.py'
echo 'import json, os; open("x", "w"); os.path.isdir(".") and os.listdir("."); import csv' >own.py
try 125 own.py 'touch b.fq'
echo 'import json; open("y", "w"); import settings' >local.py
try 0 local.py :
begin 'run /usr/bin/python3 local.py'; stop; touch notes; refused notes ''
rm *.py
begin 'run /usr/bin/python3 -c "import json"'; stop; touch more-notes; refused more-notes ''
mkdir ../lib; echo 'K = 21' >../lib/far.py; export PYTHONPATH=$dir/lib; /usr/bin/python3 -c 'import far'
begin 'run /usr/bin/python3 -c "import far; print(far.K)"'; stop; echo 'K = 31' >../lib/far.py; refused far.py 21
holds "each difference was refused"
