# A padded block lies one page into a real block that is two pages larger. The word before it is
# the tag. Before any other block is glibc's record of its size, which is never that large.
.set .Lpage, 4096
.set .Ltag, {tag}
.set .Lsmallest, 32 << 10
# A size of this many bits is left alone, so that padding cannot overflow.
.set .Ltoo_many_bits, 46

.pushsection .rodata
.globl tessellate_padding, tessellate_padding_end
.balign 16
tessellate_padding:
.Lstart:

.irp function, malloc, calloc, realloc, free, usable_size
.Lreal_\function:
    .quad 0
.endr
.irp function, malloc, calloc, realloc, free, usable_size
    .quad .Lwrap_\function - .Lstart
.endr

.macro tessellate_unless_large size, otherwise
    cmp \size, .Lsmallest
    jb \otherwise
    mov r11, \size
    shr r11, .Ltoo_many_bits
    jnz \otherwise
.endm

.macro tessellate_if_padded block, then
    test \block, \block
    jz 9f
    cmp qword ptr [\block - 8], .Ltag
    je \then
9:
.endm

.Lwrap_malloc:
    tessellate_unless_large rdi, .Lplain_malloc
    add rdi, 2 * .Lpage
    mov rax, [rip + .Lreal_malloc]
# Calls the function in rax, and returns the padded block inside its result.
.Lcall_and_tag:
    push rax
    call rax
    pop rcx
    test rax, rax
    jz .Lreturn
    add rax, .Lpage
    mov qword ptr [rax - 8], .Ltag
.Lreturn:
    ret
.Lplain_malloc:
    jmp [rip + .Lreal_malloc]

.Lwrap_calloc:
    mov rax, rdi
    mul rsi
    jo .Lplain_calloc
    tessellate_unless_large rax, .Lplain_calloc
    mov edi, 1
    lea rsi, [rax + 2 * .Lpage]
    mov rax, [rip + .Lreal_calloc]
    jmp .Lcall_and_tag
.Lplain_calloc:
    jmp [rip + .Lreal_calloc]

.Lwrap_free:
    tessellate_if_padded rdi, .Lfree_padded
    jmp [rip + .Lreal_free]
.Lfree_padded:
    sub rdi, .Lpage
    jmp [rip + .Lreal_free]

.Lwrap_usable_size:
    tessellate_if_padded rdi, .Lsize_padded
    jmp [rip + .Lreal_usable_size]
.Lsize_padded:
    sub rdi, .Lpage
    push rdi
    call [rip + .Lreal_usable_size]
    pop rdi
    sub rax, 2 * .Lpage
    ret

.Lwrap_realloc:
    tessellate_if_padded rdi, .Lresize_padded
    tessellate_unless_large rsi, .Lplain_realloc
    # A block that is large and has no padding was aligned. Copying it could cost a great deal.
    push rdi
    push rsi
    push rsi
    call [rip + .Lreal_usable_size]
    pop rsi
    pop rsi
    pop rdi
    cmp rax, .Lsmallest + .Lpage
    jb .Lmove
.Lplain_realloc:
    jmp [rip + .Lreal_realloc]
.Lresize_padded:
    tessellate_unless_large rsi, .Lunpad
    sub rdi, .Lpage
    add rsi, 2 * .Lpage
    mov rax, [rip + .Lreal_realloc]
    jmp .Lcall_and_tag
.Lunpad:
    test rsi, rsi
    jnz .Lmove
    sub rdi, .Lpage
    jmp [rip + .Lreal_realloc]

# Copies the block in rdi to a new one of rsi bytes, and frees it.
.Lmove:
    push rbx
    push rbp
    push r12
    mov rbx, rdi
    mov rbp, rsi
    mov rdi, rsi
    call .Lwrap_malloc
    mov r12, rax
    test rax, rax
    jz .Lmoved
    mov rdi, rbx
    call .Lwrap_usable_size
    cmp rax, rbp
    cmova rax, rbp
    mov rcx, rax
    mov rsi, rbx
    mov rdi, r12
    rep movsb
    mov rdi, rbx
    call .Lwrap_free
.Lmoved:
    mov rax, r12
    pop r12
    pop rbp
    pop rbx
    ret

tessellate_padding_end:
.popsection
