// Runs a command without the features that RHEL 8.9's kernel headers lack.
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PIDFD_OPEN = 434, SET_SYSCALL_USER_DISPATCH = 59, USER_MODE_ONLY = 1, GET_SYSCALL_INFO = 0x420e };

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define FAIL(error) BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | (error))
#define LACK(test, call) LOAD(nr), BPF_JUMP(BPF_JMP | (test), call, 0, 1), FAIL(ENOSYS)
#define REFUSE(call, test, first, error)                          \
    LOAD(nr), BPF_JUMP(BPF_JMP | BPF_JEQ, call, 0, 3), LOAD(args), \
        BPF_JUMP(BPF_JMP | (test), first, 0, 1), FAIL(error)

int main(int argc, char **argv) {
    struct sock_filter rules[] = {
        // clone3 and pidfd_getfd too, and all after faccessat2.
        LACK(BPF_JEQ, PIDFD_OPEN), LACK(BPF_JEQ, 435), LACK(BPF_JEQ, 438), LACK(BPF_JGT, 439),
        REFUSE(SYS_prctl, BPF_JEQ, SET_SYSCALL_USER_DISPATCH, EINVAL),
        REFUSE(SYS_userfaultfd, BPF_JSET, USER_MODE_ONLY, EINVAL),
        REFUSE(SYS_ptrace, BPF_JEQ, GET_SYSCALL_INFO, EIO),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (argc > 1 && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0)
        execvp(argv[1], argv + 1);
    perror("as_on_rhel_8");
    return 1;
}
