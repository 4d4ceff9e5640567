# A batch script that has threads, catches SIGTERM, and ignores the status of $run.
. "$here/stopped.sh"
shell=python3
driver='import os, signal, subprocess, threading
signal.signal(signal.SIGTERM, lambda *_: None)
def step():
    subprocess.run("RUN".split(), stdout=open("out", "w"))
if not os.path.exists("done"):
    thread = threading.Thread(target=step); thread.start(); thread.join()
    open("done", "w")'
