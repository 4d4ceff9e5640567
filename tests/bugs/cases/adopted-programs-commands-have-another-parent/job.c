// Once the file that it is given is there, it has commands find it in several ways.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t was_told;

static void note(int number) { was_told = 1; }

int main(int argc, char **argv) {
  signal(SIGUSR1, note);
  setbuf(stdout, 0);
  puts("ready");
  while (access(argv[1], F_OK)) usleep(20000);
  if (chdir("later") || system("echo $PPID; readlink /proc/$PPID/cwd; echo noted >/proc/$PPID/cwd/note; kill -USR1 $PPID")) return 1;
  if (was_told) puts("signalled");
  return system("(while kill -0 $PPID; do sleep .05; done; touch gone) >/dev/null 2>&1 &");
}
