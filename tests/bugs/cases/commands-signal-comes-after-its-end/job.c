#include <signal.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static volatile int has_come;
static void note(int signal) { has_come = 1; }
int main(int argc, char **argv) {
  int status;
  if (argc == 1) kill(getppid(), SIGUSR1), _exit(0);
  if (!strcmp(argv[1], "forked") && fork()) return wait(&status), WEXITSTATUS(status);
  signal(SIGUSR1, note), usleep(1000);
  for (time_t end = time(0) + 4; time(0) < end; has_come = 0) {
    if (!vfork()) execl(argv[0], argv[0], NULL), _exit(1);
    wait(0);
    if (!has_come) return 3;
  }
}
