#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static const char SCRIPT[] =
    "trap 'exit 0' TERM; for i in {1..400}; do printf '%05000d\\n' $i; echo $i > progress; done 2>/dev/null";

int main(void) {
  int ends[2], status;
  char byte;
  if (pipe(ends)) return 2;
  pid_t child = fork();
  if (!child) {
    dup2(ends[1], 1), close(ends[0]), close(ends[1]);
    execlp("bash", "bash", "-c", SCRIPT, NULL);
    _exit(127);
  }
  close(ends[1]);
  if (child < 0 || read(ends[0], &byte, 1) != 1) return 2;
  sleep(4);
  if (kill(child, SIGTERM) || waitpid(child, &status, 0) != child) return 2;
  printf("the command ended with %d\n", status);
}
