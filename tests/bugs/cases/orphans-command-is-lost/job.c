#include <fcntl.h>
#include <signal.h>
#include <sys/prctl.h>
#include <unistd.h>
// An orphan starts the command in its arguments. With none, this is a command that asks for a death signal.
int main(int argc, char **argv) {
  if (argc == 1) return prctl(PR_SET_PDEATHSIG, SIGKILL), sleep(1), creat("done", 0600) < 0;
  int parent = getpid();
  if (fork()) return 0;
  while (getppid() == parent) usleep(10000);
  execvp(argv[1], argv + 1);
}
