// job LINE: starts a command, and then leads a group of its own. Then the command runs that line, in the group that it is still in.
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(int argc, char **argv) {
  sigset_t set;
  sigemptyset(&set), sigaddset(&set, SIGUSR1);
  FILE *command = popen("trap 'echo command' USR1; read -r line; eval \"$line\"; exit 0", "w");
  sigprocmask(SIG_BLOCK, &set, 0);
  if (!command || setpgid(0, 0)) return 2;
  fprintf(command, "%s\n", argv[1]);
  if (pclose(command)) return 2;
  puts(sigtimedwait(&set, 0, &(struct timespec){1}) == SIGUSR1 ? "reached" : "spared");
}
