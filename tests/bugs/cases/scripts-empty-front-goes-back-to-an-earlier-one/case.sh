# Class: wrong-answer
# Needs: plain use
# Promise: `same-command`: it asks for the answer to things as they are now, or is refused.
# Happens: A script's step begins a file to which the job appends. After a stop the step writes nothing, and its old result comes back. So it does over a new result that begins with the old one, if the job first appended after its checkpoint and was killed.
# Control: The step's result is the same.
HOW='emptied grown' . "$lib/cases/scripts-front-goes-back-to-an-earlier-one/case.sh"
