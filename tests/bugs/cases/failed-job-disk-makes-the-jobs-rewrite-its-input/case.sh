# Class: wrong-answer
# Needs: root, for a loop device
# Promise: `same-command`: with no checkpoint, the files are undone and it starts afresh.
# Happens: A program reads `data` and writes it anew. Before the first checkpoint the disk of the job's directory drops out, and is mounted again with no reboot. The same command takes the half-written file for a new input, and gives status 0.
# Control: No disk drops out.
export here=$here/../failed-disk-makes-the-jobs-rewrite-its-input DISK=job
. "$here/case.sh"
