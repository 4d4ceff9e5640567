.pushsection .rodata
.globl tessellate_vdso, tessellate_vdso_end
.balign 16
tessellate_vdso:

# The ELF header of a 64-bit shared library for x86-64.
.Lelf:
    .byte 0x7f, 'E', 'L', 'F', 2, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0
    .short 3, 62
    .long 1
    .quad 0, .Lsegments - .Lelf, 0
    .long 0
    .short 64, 56, 2, 64, 0, 0

.macro tessellate_segment type, flags, start, end, alignment
    .long \type, \flags
    .quad \start - .Lelf, \start - .Lelf, \start - .Lelf, \end - \start, \end - \start, \alignment
.endm
.Lsegments:
    tessellate_segment 1, 5, .Lelf, .Lend, 4096             # PT_LOAD, to read and run
    tessellate_segment 2, 4, .Ldynamic, .Lsymbols, 8        # PT_DYNAMIC, to read

.Ldynamic:
    .quad 14, .Llibrary_name - .Lnames                      # DT_SONAME
    .quad 4, .Lhash - .Lelf                                 # DT_HASH
    .quad 5, .Lnames - .Lelf                                # DT_STRTAB
    .quad 10, .Lnames_end - .Lnames                         # DT_STRSZ
    .quad 6, .Lsymbols - .Lelf                              # DT_SYMTAB
    .quad 11, 24                                            # DT_SYMENT
    .quad 0x6ffffffc, .Lversions - .Lelf                    # DT_VERDEF
    .quad 0x6ffffffd, 2                                     # DT_VERDEFNUM
    .quad 0x6ffffff0, .Lsymbol_versions - .Lelf             # DT_VERSYM
    .quad 0, 0

.Lsymbols:
    .quad 0, 0, 0
.irp function, clock_gettime, gettimeofday, time
    .long .Lname_\function - .Lnames
    .byte 0x12, 0                                           # a global function
    .short 1
    .quad .L\function - .Lelf, 0
.endr

# One bucket, whose chain has every symbol.
.Lhash:
    .long 1, 4, 1, 0, 2, 3, 0

.macro tessellate_version flags, index, hash, name, next
    .short 1, \flags, \index, 1
    .long \hash, 20, \next, \name - .Lnames, 0
.endm
.Lversions:
    tessellate_version 1, 1, 0x0deebfa1, .Llibrary_name, 28
    tessellate_version 0, 2, 0x03ae75f6, .Lversion_name, 0
.Lsymbol_versions:
    .short 0, 2, 2, 2

.Lnames:
    .byte 0
.Llibrary_name:
    .asciz "linux-vdso.so.1"
.Lversion_name:
    .asciz "LINUX_2.6"
.irp function, clock_gettime, gettimeofday, time
.Lname_\function:
    .asciz "__vdso_\function"
.endr
.Lnames_end:

.balign 16
.Lclock_gettime:
    cmp edi, 32
    jae 4f
    mov eax, {realtime_clocks}
    bt eax, edi
    jc 2f
    mov eax, {monotonic_clocks}
    bt eax, edi
    jnc 4f
    xor eax, eax
    call .Lsince
    jmp 3f
2:  call .Lrealtime
3:  mov [rsi], rax
    mov [rsi + 8], rdx
    xor eax, eax
    ret
4:  mov eax, {clock_gettime}
    syscall
    ret

.Lgettimeofday:
    test rdi, rdi
    jz 2f
    call .Lrealtime
    mov [rdi], rax
    mov eax, edx
    xor edx, edx
    mov ecx, 1000
    div ecx
    mov [rdi + 8], rax
2:  xor eax, eax
    test rsi, rsi
    jz 3f
    mov [rsi], rax
3:  ret

.Ltime:
    call .Lrealtime
    test rdi, rdi
    jz 2f
    mov [rdi], rax
2:  ret

# These two return seconds in rax and nanoseconds in rdx, and keep rdi and rsi.
.Lrealtime:
    movabs rax, {realtime_at_zero}
    mov rax, [rax]
# The job clock, plus the nanoseconds in rax.
.Lsince:
.irp register, rbx, rbp, r12, r13, r14, r15, rdi, rsi, rax
    push \register
.endr
    movq xmm1, rsp
    lea rax, [rip + 2f]
    movq xmm0, rax
    movabs rax, {gate}
    jmp rax
2:  movq rsp, xmm1
.irp register, rcx, rsi, rdi, r15, r14, r13, r12, rbp, rbx
    pop \register
.endr
    add rax, rcx
    xor edx, edx
    mov ecx, 1000000000
    div rcx
    ret

.irp function, clock_gettime, gettimeofday, time
.globl tessellate_vdso_\function
.set tessellate_vdso_\function, .L\function
.endr

.Lend:
tessellate_vdso_end:
.popsection
