# task.py N: adds up sample N. To import a module, Python lists the directory of its script.
import csv
import os
import sys
import time

task = sys.argv[1]
total = sum(int(row[0]) for row in csv.reader(open(f'sample-{task}.txt')))
print('read', file=sys.stderr, flush=True)
while not os.path.exists('../signs/go'):
    time.sleep(.02)
print(total)
