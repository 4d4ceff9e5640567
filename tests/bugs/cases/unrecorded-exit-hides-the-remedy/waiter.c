// Waits until the file "go" exists.
#include <fcntl.h>
#include <unistd.h>
int main(void) {
  close(creat("waiting", 0644));
  while (access("go", F_OK)) usleep(10000);
}
