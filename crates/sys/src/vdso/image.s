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
    .short 64, 56, 3, 64, 0, 0

.macro tessellate_segment type, flags, start, end, alignment
    .long \type, \flags
    .quad \start - .Lelf, \start - .Lelf, \start - .Lelf, \end - \start, \end - \start, \alignment
.endm
.Lsegments:
    tessellate_segment 1, 5, .Lelf, .Lend, 4096             # PT_LOAD, to read and run
    tessellate_segment 2, 4, .Ldynamic, .Lsymbols, 8        # PT_DYNAMIC, to read
    tessellate_segment 0x6474e550, 4, .Lindex, .Lunwinding, 4 # PT_GNU_EH_FRAME, to read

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
.Lpushed:
    movq xmm1, rsp
    lea rax, [rip + 2f]
    movq xmm0, rax
    movabs rax, {gate}
    jmp rax
2:  movq rsp, xmm1
.Lpops:
.irp register, rcx, rsi, rdi, r15, r14, r13, r12, rbp, rbx
    pop \register
.endr
    add rax, rcx
    xor edx, edx
    mov ecx, 1000000000
    div rcx
    ret

.Lcode_end:

# How to find the caller, for a thread that is cancelled in here.
.balign 4
.Lindex:
    .byte 1, 0x1b, 0x03, 0x3b
    .long .Lunwinding - .
    .long 1, .Lclock_gettime - .Lindex, .Lour_frames - .Lindex
.Lunwinding:
    .long 20, 0
    .byte 1, 'z', 'R', 0, 1, 0x78, 16, 1, 0x1b
    .byte 0x0c, 7, 8, 0x90, 1, 0, 0                         # the return address is at rsp

.macro tessellate_frames start, end, next
    .long \next - . - 4
    .long . - .Lunwinding
    .long \start - .
    .long \end - (\start)
    .byte 0
.endm
# After an instruction of this length, so many words are on the stack. The last is this register's.
.macro tessellate_step length, words, register
    .byte 0x40 + \length, 0x0e, 8 * \words
.ifnb \register
    .byte 0x80 + \register, \words
.endif
.endm
.Lour_frames:
    tessellate_frames .Lclock_gettime, .Lcode_end, .Lother_frames
    .byte 0x02, .Lsince - .Lclock_gettime
    tessellate_step 1, 2, 3
    tessellate_step 1, 3, 6
.irp register, 12, 13, 14, 15
    tessellate_step 2, (\register-8), \register
.endr
.irp words, 8, 9, 10
    tessellate_step 1, \words
.endr
    .byte 0x02, .Lpops - .Lpushed
.irp words, 9, 8, 7
    tessellate_step 1, \words
.endr
.irp words, 6, 5, 4, 3
    tessellate_step 2, \words
.endr
    tessellate_step 1, 2
    tessellate_step 1, 1
.balign 4, 0
# In an adopted process the jumps to these functions lie around them.
.Lother_frames:
    tessellate_frames (.Lelf-0x4000), (.Lelf+0x4000), .Lno_more_frames
.balign 4, 0
.Lno_more_frames:
    .long 0

.irp function, clock_gettime, gettimeofday, time, unwinding
.globl tessellate_vdso_\function
.set tessellate_vdso_\function, .L\function
.endr

.Lend:
tessellate_vdso_end:
.popsection
