#include <fcntl.h>
#include <unistd.h>
int main(void) {
  if (!fork()) sleep(14), creat("result", 0600);
}
