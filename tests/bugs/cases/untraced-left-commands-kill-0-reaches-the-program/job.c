// job SIGNAL: starts itself as a command, and then leads a group of its own. The command sends that signal to the group that it is still in.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

int main(int argc, char **argv) {
  sigset_t set;
  int gate[2], status;
  sigemptyset(&set), sigaddset(&set, SIGUSR1), sigprocmask(SIG_BLOCK, &set, 0);
  if (argc > 2) {
    // It fails, but a debugger is let go.
    ptrace(PTRACE_CONT, 1, 0, 0);
    getchar();
    return kill(0, atoi(argv[1]));
  }
  if (pipe(gate)) return 2;
  pid_t child = vfork();
  if (!child) dup2(gate[0], 0), execl(argv[0], argv[0], argv[1], "command", (char *)0), _exit(127);
  if (setpgid(0, 0) || write(gate[1], "", 1) != 1 || waitpid(child, &status, 0) < 0 || status) return 2;
  puts(sigtimedwait(&set, 0, &(struct timespec){2}) == SIGUSR1 ? "reached" : "spared");
}
