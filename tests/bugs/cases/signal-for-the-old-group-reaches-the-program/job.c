// It forks a helper, and then leads a group of its own. The helper signals the group that it is still in.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int go[2];
  sigset_t urgent, pending;
  sigemptyset(&urgent), sigaddset(&urgent, SIGURG), sigprocmask(SIG_BLOCK, &urgent, 0);
  if (pipe(go)) return 2;
  if (!fork()) {
    char byte;
    if (read(go[0], &byte, 1) != 1 || kill(0, SIGURG)) _exit(2);
    sigpending(&pending), _exit(sigismember(&pending, SIGURG));
  }
  if (argc < 2 && setpgid(0, 0) || write(go[1], "g", 1) != 1) return 2;
  int status;
  wait(&status), sigpending(&pending);
  printf("helper %d, program %d\n", WEXITSTATUS(status), sigismember(&pending, SIGURG));
}
