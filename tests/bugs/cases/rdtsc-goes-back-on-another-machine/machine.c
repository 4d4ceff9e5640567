// machine COMMAND...: runs a node on which guest code finds a counter of half this machine's, as if it had been up for half as long.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>
#include <x86intrin.h>

static const unsigned long GUEST_END = 64UL << 40;
// By thread: whether it has asked for the traps itself.
static char wants_traps[1 << 22];

static void become(char **command) {
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_prctl, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_TRACE), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  ptrace(PTRACE_TRACEME), raise(SIGSTOP);
  prctl(PR_SET_TSC, PR_TSC_SIGSEGV);
  prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, filter});
  execv(*command, command), _exit(127);
}

// Returns the signal that the thread goes on with.
static int on_stop(int thread, int status) {
  struct user_regs_struct regs;
  int signal = WSTOPSIG(status);
  ptrace(PTRACE_GETREGS, thread, 0, &regs);
  long code = ptrace(PTRACE_PEEKTEXT, thread, regs.rip, 0);
  int len = (code & 0xffff) == 0x310f ? 2 : (code & 0xffffff) == 0xf9010f ? 3 : 0;
  if (status >> 16 == PTRACE_EVENT_SECCOMP && regs.rdi == PR_SET_TSC) {
    wants_traps[thread] = regs.rsi == PR_TSC_SIGSEGV, regs.rsi = PR_TSC_SIGSEGV;
  } else if (signal == SIGSEGV && len && !wants_traps[thread]) {
    unsigned long ticks = __rdtsc() >> (regs.rip < GUEST_END);
    regs.rdx = ticks >> 32, regs.rax = (unsigned)ticks, regs.rip += len, signal = 0;
  }
  ptrace(PTRACE_SETREGS, thread, 0, &regs);
  return signal == SIGTRAP || signal == SIGSTOP ? 0 : signal;
}

int main(int argc, char **argv) {
  int first = fork(), status;
  if (!first) become(argv + 1);
  wait(0);
  ptrace(PTRACE_SETOPTIONS, first, 0, PTRACE_O_TRACECLONE | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACESECCOMP | PTRACE_O_EXITKILL);
  ptrace(PTRACE_CONT, first, 0, 0);
  for (int thread; (thread = waitpid(-1, &status, __WALL)) > 0;)
    if (WIFSTOPPED(status)) ptrace(PTRACE_CONT, thread, 0, on_stop(thread, status));
}
