#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  if (!strcmp(argv[1], "child") && fork()) return wait(0) < 0;
  char *bytes = shmat(shmget(0x7e58, 8192, IPC_CREAT | 0600), 0, 0);
  if (!strcmp(argv[1], "find")) return bytes[5000] != 5;
  bytes[5000] = 5;
  return strcmp(argv[1], "protect") ? munmap(bytes, 8192) : mprotect(bytes, 8192, PROT_NONE);
}
